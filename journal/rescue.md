# A rescue after five lost disks

**The problem.** An operator that has lost its memory needs 9 others to let it in ([recovery](recovery.md)). Five at once leave 8, for good. The only way on was a new genesis,
with a new id, for which every owner would have had to sign again.

**What cannot be had.** A certificate can be five lost disks and four liars. No procedure can then know that it existed, so a rescue may lose a saved write, and must say so.

## The design

A rescue is the next version of `@roster`, with the offline keys' signatures where the operators' certificate would be. It names a checkpoint for each shard, which then plays the part of
an import at genesis. Most of the rest was there already:

| Need | Met by |
|---|---|
| The news reaches everyone | changes to the roster already travel in messages, files and HTTP |
| The two certificates of a slot are told apart | headers name their roster; one from before a rescue counts as retired, and `ark renew` replaces it |
| An operator that took no part comes back | it has lost its memory |
| An empty disk gets the ledger | catching up, as for an import |

New are the rule for accepting it, one clause each for checkpoints, evidence and files, a ledger that can go back, and the commands.

## Options

None was measured; these are arguments.

| Question | Options | Why |
|---|---|---|
| Where the signatures go | in the record, as for any change; **beside it** | A digest covers the signatures. With ten of them, a liar could make two records of one rescue and split the clients. Operators settle that for an ordinary change, and here there are none. It also lets the record be in the checkpoint that the signatures cover |
| Where later writes go | submitted again after the restart; **in the restart's checkpoint** | Their names are out, so submitting them again is a race with thieves |
| Who checks that checkpoint | the offline machine; **each party's server** | It takes the whole ledger. The ceremony already has each party make the import and compare |
| Which record of a slot | the most endorsed; **a certificate, or a proof or 5 endorsers, or no rival** | With 4 survivors and 4 liars, a count would award names to thieves. A tie is listed and given up |
| Whether survivors have certificates | the log has only their own votes; **they store them when stopped with no quorum** | It costs nothing while the registry runs, and settles those ties |
| The restart's number | the next; **ten million on**, and [now far more](bugs/deceived-above-a-rescue.md) | Mirrors, `ark status` and zone serials compare numbers, and a mirror may be past the checkpoint |
| Not convicting the honest | new incarnations; **a rule of the verifier** | A lost disk does not know its last incarnation |
| Fencing the old roster | by the runbook; **a file that keeps the operator from starting** | Five survivors and four liars are still a quorum, and could save writes after the surveys |

## The drill

`TestRescue` follows the runbook with 13 real processes, of which 4 lie. Owners write throughout, five honest operators are killed and lose their disks, and one of them its key. No owner hands in a certificate. These ran on a
shared machine, over loopback, so they say nothing of time:

| Runs | Saved before the rescue | Carried over | Listed as given up | Saved, and missing |
|---|--:|--:|--:|--:|
| one, with 2 shards and 500 writers | 10,346 | 1,874 | 7 | 0 |
| 22, with 8 writers | about 160 each | | 3 in all | 0 |

Those given up were claims that the liars had raced. A rescue has not been timed at 40 million names, nor tried on separate machines.

## With the third core

[Proofs have since replaced these ranks](rescue-by-replay.md). Without rounds, they were: a certificate, five operators' folds, five early endorsements, fewer endorsements, and good marks.
The fold outranks an early endorsement because one honest fold shows what every other would take, while the fold may still take a rival of an update that only some endorsed early.

A survey used to hold the operator's signed batches, and the bundles that gave them meaning. It only ever held that operator's own, and the survey is signed too, so it now just lists the records under what the operator said of them.
The one thing that the batches did besides was to show that the endorser's key was in the old roster. The plan checks that of the survey's signer, or a key that the rescue itself seats could be a fifth liar.
The drill's figures above, and the rounds and proofs below, are of the second core.

## What we got wrong

- The first design had the signatures in the record, and forked as above. That was seen on paper.
- Counting all old headers as retired also pardoned every convicted liar, for good, since one case is kept for each key. A conviction now goes by the key alone.
- A checkpoint with no certificate was a forgery, so a client that had not heard would have banned the first honest mirror to answer it.
- The first plan counted only endorsements. A survivor's vote is also a sign that a write may have been saved, and without it a liar's rival would have been carried over unlisted.

## What an attack on it found

A second reader tried to break it, with the source in hand. Each of these has a test that failed first.

| The win | The cause | Now |
|---|---|---|
| A saved write that four survivors had endorsed went to a rival, unlisted | The rival had 5 endorsements in an earlier round, and surveys left out the later round's proof | Surveys hold the log's proofs. A slot with rivals is listed unless its winner has a certificate |
| An owner's handed-in update was dropped unlisted, and a liar got the name | No survey had the claim before it, so the liar's was the only one, and the update passed for a forgery | A slot whose winner is known and missing goes to nobody. A record that follows another past is listed |
| A plan went back to the genesis | A checkpoint counted only if it was one change of roster old, and checkpoint 0 always counts | It counts while 5 of its signers are seated. Past that, the plan is refused |
| Liars and five wiped operators could choose any old checkpoint | "Each honest signer's checkpoint is kept" says nothing if they have none | The plan refuses unless it is told to go on. Always demanding 5 logs would let 4 liars block every rescue |
| One honest key signed two rescues | Its note was for one version of the roster, and liars can show a hidden change between the two plans | The note holds until there has been a rescue |
| `apply` hid the loss of a log after the rescue, and deleted a damaged log | It took an unreadable log for that of an operator which had not run | It needs the file `halted`, and sets a damaged log aside |
| A registry that was started without `--ledger` stayed down if the ledger's holder lied | `apply` refused all work once the operator had run | It still supplies the ledger |
| A liar's copy of the plan made `apply` fail, and was not named | The signatures do not cover the records in the file | Copies must agree in those too |

It found no way to cause or replay a rescue, to carry over a forgery, or to pass old state for fresh, and no weaker check of ordinary certificates. Those were read, and not tested anew. A crash at each step of `apply` is now a test, and lost nothing.

## What falls short

[The threat model](../docs/security.md#a-rescue) lists it. The worst is a change of roster that is certified just as the disks are lost, and that no survivor knows of. Three cures were weighed, and none is simple:

- Building on the signed change fails, since liars can have it certified with other signatures, and so under another digest.
- Letting a rescue overrule a change of the same version is safe if its signers are seated in both. But rosters are asked for and named by version alone, so that client would never ask for it.
- A rescue could therefore skip a version, and replace what a verifier has there. Three verifiers and every server rely on a roster, once followed, never changing.

If the signers split between two plans, neither may get 9, and `ark` lets no key sign again. The parties must then establish that one plan has fewer than 5 signatures, so that liars cannot complete it,
before those signers delete their notes. Comparing fingerprints first avoids it.
