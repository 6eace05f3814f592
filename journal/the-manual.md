# Making the manual shorter

**The problem.** The manual had 34,400 words beside the protocol, and the aim was about 25,000. It had been shortened before by compressing sentences, and many no longer named their subject.

**What was done**, with the words that each step took out of docs/:

| Step | Words |
|---|--:|
| The 90 numbered promises restate the other pages for the wide check, and are read when it fails. They moved whole to [its directory](../cmd/arkcheck/promises.md). That is a move, and no saving. | 2,600 |
| `ark`'s help has 11,900 words, and its refusals name their remedies. The manual had repeated much of both, such as a table of the rescue plan's refusals. Other facts stood on two or three pages. Each now stands once. | about 5,500 |
| Three tables of a registrar's timings became one. | about 500 |

A script listed every flag, metric and identifier that a page had lost, and that the help lacks. Three were put back. The rest are in `/metrics` or a linked file, or were only examples. The same script looked for names that the code lacks, and found one call in the changelog.

**What was not done.** With the figures that were added meanwhile, the manual has 26,600 words. The recipes for name servers and the limits in the page on security are the longest parts left. Tests run the recipes, and a limit that is left out misleads, so both stay.

## A newcomer's reading

A model that had not seen the code was given README.md, ARCHITECTURE.md and CONTRIBUTING.md, and three changes to place. It then mended those documents.

| The change | What misled it |
|---|---|
| A client tries its third seat sooner | Two places said that every timer is in the core's `limits`. The client's are elsewhere, and are called hedges, which the glossary lacked. |
| A rule in the roster caps a record's data | Nothing said where rules are. The row for refusals led to package `record`, which cannot see the roster. Nothing warned that a new rule must be encoded last, or that three other verifiers decode it. |
| The dashboard counts refused EPP commands | Nothing mentioned metrics. The counter exists, as `ark_epp_replies_total`, but a panel would fail the dashboard's test unless that also ran the gateway. |

## A second reading

Another model compared each shortened page, but for those on DNS, bulk jobs, sizing and performance, with its old text. It checked the main differences against the protocol, the help, the units and the rescue's messages. It ran no procedure.

| What the rewording had done | What is true |
|---|---|
| It explained the first promise by "an honest signer signs only one record for a version". | An honest operator may endorse an update early, and its rival in the log. The old argument is back. |
| It added "only" to the one case in which lookups need the leader. | Rival updates and a pending rejoin are two more, and both are known issues. |
| It dropped the versions of the stored formats, the step after exit code 7, and several reasons. | They still hold, and are back. |

Two faults were older. The steps of a move said not to copy the keep, which alone has what sponsors owe. The help of `ark claim` still warned against a lookup that had become private.

The manual was not cut further, since shortening the arguments is what had made them false. `wc -w` gives 26,800 words, of which 1,700 are the bars of tables and other bare signs.

## A plainer manual of the same length

**The problem.** A review judged that a newcomer understood 5 paragraphs of 10. Each shortening had removed subjects and reasons, and the pages used the code's words, such as seat, lane and envelope, before any had explained them.

**What was done.** [One page](../docs/concepts.md) now explains the words, and the others gloss a rarer one where they use it. A model rewrote the paragraphs to name their subject, say what would go wrong, and then give the rule. That made the pages about 4% longer, and the index and the page of words added 700 more.
The room came from the steps for older releases. Their tables had said both what changed and what to do, and the changelog's lists now say only the second. Without the protocol and the page on performance, `wc -w` gives about 47,400 words both before and after.

**What was untrue.** Comparing the pages with the help, the protocol and the code's constants found two stale statements. A long stop was said to need a rejoin, and an operator was said to stop its receipts at a backlog of 100,000, where the limit is 200,000. No procedure was run for this, except those that are tests.

## Following the plainer manual

A model that had written none of it first read the README and the page of words. It then drew 30 of the 675 prose paragraphs in docs/ that have 20 words or more, without performance.md, at ed0e8a4b and with Python's seed 2631. It judged each alone, under its page's title, before it saw any code.

| Paragraphs | Understood at first reading |
|---|--:|
| The first 10 | 3 |
| The next 20 | 8 |
| Of those 30, on the protocol's two pages | 0 of 9 |
| On the other pages | 11 of 21 |

Two things stopped it. A paragraph pointed back with "this", "the same flag" or "the public's". Or it used a word that an earlier paragraph had defined, such as manager, savings, chain or id. About 130 such sentences outside the protocol now name their subject. The reader knew the project by then, so it made no second count.

It then ran 13 operators of one shard as separate processes, installed under `--root` and without systemd. It followed the ceremony, changes of the rules, sponsors and statements, a move, a lost disk, a power cut, a replacement, a new key, a rescue that lost writes, and the upgrade from 95d457b7. It compared the other pages with their earlier text.

| The manual said | What is true |
|---|---|
| `grep -o ' end=…'` finds a handover's digest in the log | An installed operator logs JSON, in which that finds nothing. The wide check's operators log text. This fault was older than the rewrite |
| If a rescue loses a release and your later claim, claim the name again | The name has its earlier owner again, so the release must be submitted first |
| A restarted operator rejoins if the roster has changed meanwhile | It fetched a checkpoint and went on, and its log showed no rejoin |
| An operator throws a copied directory away | It sets the log aside, and keeps the ledger |
| A reader that knows of a new key accepts nothing of the old roster | It still accepts the changes of roster |
| Amend an upgraded registry to revision 3 | That works, but `ark status` suggested only the next revision, which may be 2. It now names 3 |

The rewrite had also dropped some facts that still hold, and they are back. Among them: a party counts as faulty until it has moved to its new address, a rescue's signature cannot be taken back, a retried claim can undo a release, and a registrar's plans must move with its key.

## A newcomer's count of comments and paragraphs

A tester, a model that had not seen the code, read the README, the page of words and ARCHITECTURE.md. At 6eac5f6c and with Python's seed 9541, it then drew 30 of the 12,607 comments that have eight words or more, from Go files that are not tests or experiments. It also drew 10 of the 748 such paragraphs in docs/, without performance.md. It saw each comment with about six lines of code, and each paragraph under its headings.

| | Understood at first reading | What stopped it in the others |
|---|--:|---|
| Comments | 20 of 30 | Nine had a word that the glossary lacks, and that is explained elsewhere in the code: carried over, image and part, slow, stay, upstream, patient, branch, sleeper, fleet. One gave the reason for a rule, but not the rule |
| Paragraphs | 8 of 10 | One gave two exceptions without saying to what. One began with "Neither", and used "retired" and "rescued" of a file |

Those twelve have been reworded. That does not change the counts, which are a sample of the rest.

### Adding a field by the documents

The same tester followed CONTRIBUTING.md to add a contact address to the record, as extension 3. It took two accessors and three lines in the commands' view of a record. A Go client wrote the field, it survived a `Set`, and both `Lookup` and `ark lookup` showed it. No operator or verifier had to change. The code was not kept.

| What misled it | What is true |
|---|---|
| The steps ended with the write, so its test failed at `ark lookup` | No command shows an extension by itself. The steps now say where to add it, and which harness to test it with |
| "Whoever sets the extensions must also call `zonetext.Pin`" | That package is internal, so other modules cannot. They have `Client.Complete`, which [pinned nothing in such a draft](bugs/draft-with-an-extension-is-not-pinned.md). That is fixed |
| The steps sent the record with `SubmitAfter` | That gives up when the operators are overloaded. The steps now use `SignAndSave` |
