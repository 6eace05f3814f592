# A claim links to no release

## The problem

A claim of a released name had to hold the release's digest. So `Claim` sealed a version 1, which lost and was opened, then looked the name up, read its history, and only then sealed the right version. A server that acted on any of those steps [won 20 of 20 names](bugs/claim-shows-a-released-name.md). Reading first under cover did no better, since releases are public and a branch has few.

## The design

The signatures of a claim in format 2 leave out its version and its link, and the fold fills those in. A claim that fits after any release could be played again after each, by anybody who has seen it opened. So it states `since`, one more than a checkpoint that its claimant has seen, and follows only a release from before that. The claimant has that number anyway, from the proof of the roster.

| The question | What was weighed | Chosen |
|---|---|---|
| How does the fold know when a name was released? | The time in the release's page. It goes back at a change of roster, a rescue's pages have none, and an operator that has caught up from a base lacks old pages. The page's number is unknown until the checkpoint has landed, so operators would differ. | The fold writes the checkpoint's number into the release, after its signatures. It reads only a name's newest record, and every verifier checks the rule from a history alone. |
| Two releases in one checkpoint? | With equal dates, the claim between them could follow both. The model finds that in six steps. | A date is above the one before, which each record carries as `freed`. |
| Do claims with a link remain? | Two kinds of signature, and a flag to tell them apart. | There is one kind. A caller that has the release states its date plus one, which fits that release and no later one, and need not wait for a checkpoint. Both tie in one draw, by their digests as version 1. |
| How does a loser know that its claim has not won some other version? | A walk back through the history, which an owner can make as long as it likes. | The tenure is a hash of the claim's content and of `freed`. The newest record shows it, unless the name has been released and claimed since the claim was signed. |
| Does a release of format 1 get a date? | Without one, a claim that had lost to a holder in format 1 could be played after its release. | Yes, which is why the date stands after the signatures, and not in the content. |
| Can the fold keep a `--job` from claiming twice? | A search of the history for the id: one claim could cost 1 MB of reads, and a base has no history. A Bloom filter of ids that every update copies: a former holder can fill it. | No. A request that may be a repetition gets no `since`, loses, searches, and then names the release, as before. |

An operator whose ledger lags cannot tell which of a name's claims may follow its release. It checks one claim for each value of `since`, and the draw takes the best that fits. So a name's winner stands at the place of that name's first claim in the block, however the claims were grouped.

## What it gains

Twenty plain claims of released names, from new clients on the simulated clock, send 20 envelopes and no read of any kind: `TestAPlainClaimOfAReleasedNameSendsOneEnvelopeAndReadsNothing`. Each sent two envelopes before, and made a lookup and read a history. A loser to an edited name no longer reads a history either. `Reclaim` and the search for an earlier claim are gone.

## What it costs

- A claim has two more integers, which take 2 to 8 bytes, and an update has one.
- A new client signs and seals after its handshake, and no longer during it.
- A certified release has another digest than the one that its owner signed, so nobody can sign a claim ahead of a release.
- A new process cannot tell its claim from a repetition of one that was saved and released. A home's entries, a Client's memory of unknown outcomes, `Repeated` and `--job` each cover a retry.
- The fold reads one record for a claim of a name that has been edited.

## What still shows a name

- **A release that is newer than the claimant's checkpoint.** That is about a second for a new client, up to 7 for one that stays, and 30 if the nearest seat lies. The first record is opened and passed over, and a second follows. During draws that costs a window. A `since` in the future would close the gap, but the claim could then be played again until that checkpoint.
- **A request that may be a repetition**, as above, and a draft that was made before the release.
- **A lookup.** A leaf does not say that its record is a release, and a server's word for it could not be checked without all the edited records of the branch, which [failed on slow links](bugs/released-name-leaks.md). A flag in the leaf would not help much: a server that claimed every released name of each branch asked for won as often.
