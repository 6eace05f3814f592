# An independent review of the third core

A language model that had not written the core read `seal`, `cert`, `internal/core` and the client's writes, with the aim of beating them. The attacker was given four operators, any number of clients,
and the network's delays. Each suspicion that survived a second reading was turned into a test or a measurement before anything was changed. The times below are single runs, on the simulator's clock
or on one core of an AMD EPYC. Nothing here was run on a cluster.

It found no way to two owners, a stale answer, a lost write, false evidence, a panic or a permanent stall. It found one way to learn a sealed name, and six ways to hold up writes. All seven are cured.

## What won

| | The attack | What it achieved | The cure | Test |
|---|---|---|---|---|
| 1 | A seat that holds an envelope sends the Go client a false outcome for each name of a dictionary. The client dropped those that it did not await, and hung up at the one that it did. | The seat learned which of 500 names was sealed. A guess cost it one message, and none of its lane. It could then have claimed the name first. | The client reads one outcome from a server for each write that it has sent there. Merely not hanging up would have left the time that verifying takes. | `TestASeatCannotTryADictionaryOnASealedClaim` |
| 2 | One liar signs a large and a small report under the same number **in one batch**. The leader gets the large ones, and hears them 13 times more slowly than the rest hear the small. Reports were told apart by their batch's root. | One liar deposed an honest leader, and left no evidence. | Reports are told apart by root, count and index. | `TestAttackByTwoReportsInOneBatch` |
| 3 | While a liar leads, another shows its reports to five honest operators only, and they stay undecided. Then the liars complain. The next leader can hear that backlog only at `ReportBytes`. | Those five and the liars deposed an honest leader. Repeated, that would also double `Patience` for the next lying one. | When a view begins, each operator times the backlog afresh, as a leader would hear it. | `TestAttackByABacklogOfReports` |
| 4 | A stranger watches a far version of one name 65,000 times. Closing a ticket searched all the tickets of its name. | The operator's loop stood still for 5.1 s when they expired, which they could every 15 s. Each certificate of that name cost another 6 ms. | A ticket knows its index. The same took 5 ms and 0.2 ms. | `TestTicketsOfOneNameAndOneItemCloseInAnyOrder` checks the indexes, and not the time |
| 5 | Anyone submits changes of roster with no signatures. Each was parsed in the loop, with a key exchange for each seat. | 0.5 ms of the loop for 1.5 kB. One source may send 2,000 updates a second, which is all of the loop. | A roster is parsed beside the loop, once its signatures have passed. | `TestAChangeOfRosterIsReadOnlyOnceItsSignaturesHavePassed` |
| 6 | A liar pads a bundle to 16 MB with false rosters, and shows it to five. Giving copies of it used up those five's help for 4 s. | A claim took 2.65 s on links of 20 ms. | A bundle that costs more than about 2 MB is dropped. | `TestAttackByAHugeBundle` |
| 7 | A source that has used up its room submits a write that it has seen, before the owner does. The desk charged a write to its first client, and refused all of them if that one had no room. | The owner was refused by an honest desk that had room. That was shown at one desk, and nothing kept it from working at all of them. | Only the clients without room are refused. | `TestAWriteIsNotRefusedBecauseAGreedySourceBroughtItFirst` |

The first is the one to learn from. The cipher was sound, and so was the log. The name leaked because the one party who knew it behaved differently when it was mentioned.
**Anything that knows a sealed name must not let a stranger test guesses against it.** The JavaScript client never had the fault, since it takes one reply to each request.

## What held

All of this is by reading, and is no proof.

**The sealing.**

- *Keys.* The sealing key is a tagged hash of the signing seed, and every other hash has a tag of its own. Four shares leave 128 bits to guess, and each commitment includes the point and the seat.
- *Changing an envelope.* The id covers all but the wrapped shares, and the pads depend on the id. So any other change spoils all 13 shares, and a bad share is published as zeros.
  A copy with some wrapped shares spoiled is either never due, or opens to the claimant's own record. It gives the claimant one more lot.
- *Two openings.* All 13 commitments are checked against the codeword, so every five shares give the same key or none. A true share of all zeros only lets a bad one pass for it, with the same result.
- *Replay.* The registry, the shard and the roster are in the id. The epoch is not, and need not be: shares leave only for a block that every operator will fold.
- *Points of small order* are refused in envelopes and in rosters. A liar whose sealing key is related to another's gains nothing, as the shared secret is hashed with the seat.
- *Leaks.* None was found beyond those in [sealing](sealing.md).

**The core.**

- *The fold is a function of the log.* Operators batch signatures differently, according to what their ledgers have, but both ways of verifying follow ZIP 215 and so agree.
- *Marks.* A good mark is forgotten only when a stored checkpoint no longer counts it. That survived finished and withdrawn tallies, bundles that are sent again, and marks that a restart brings back.
- *Evidence against the honest.* A leave that is said again after a restart names the same lock. Trimming never takes the last prepared block while its view can go on.
- *Sizes.* The largest fold state that four liars can make is about 8 MB, which fits a peer's message. The largest frame that a lying leader can cause is far below the write-ahead log's bound.

## What is still open

- **Liars can save up their lanes.** They show full lanes to five honest operators, and keep back their own receipts. When those come, seconds' worth falls due at once, and the other four must fetch it
  before anything later can be certified. After 4 s of saving, 48,000 envelopes fell due and an honest claim took **4.15 s** in the simulator, on links of 20 ms. `TallyLife` bounds the saving, and they can begin again at once.
  Fetching at five receipts would stop it, but would let liars have every operator fetch nine times what their lanes carry.
- **A lying leader is not held to `ReportBytes`.** Operators check a block's size, and not the rate of blocks. Each receipt for nothing takes 37 bytes of the link, and was measured to take 490 bytes and 0.9 µs of the loop
  in `lanes.Hear` alone. At the link's budget that would be some 700 MB, held for a few checkpoints. The attack itself was not run.
- **A liar can still spend a leader's burst.** Reports that only the leader is shown put its pace in debt, and not the others'. That adds up to about 0.4 s to the liar's next reports, which on slow links may be enough for five complaints. It was not run.
- **A frame that is written just after a term has ended** carries the log's height as of the frame before. If the fetch of a checkpoint then fails, that frame's winners might be trimmed one checkpoint early. No run was found that shows it.
- **A seat has one guess for each write** that a client has sent it and it has not answered, so a busy client allows more guesses than a quiet one.

Mirrors, gateways, the ledger's catch-up and rescues were not reviewed.
