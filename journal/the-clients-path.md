# The client's path: a claim without lookups

## The problem

A claim takes about 550 ms from seat to certificate. `Client.Claim` took 750 ms at the median and 1,300 at p99, with no liars. It made two lookups, each a round trip to nine operators:

- **Before sealing**, to prove that the roster is current ([why](bugs/sealed-for-an-old-roster.md)). A client that stays renews that proof in the background, so only newcomers waited. They were the whole tail.
- **After the outcome**, because a certificate may be of any age. Everybody paid for that one.

## What each change gains

These runs are on the simulated clock, which shows what the rules do, and nothing of processors:

    go test ./internal/lab/bench -run Simul -workload FILE [-liars=false]

The workload has three phases of 2 s, with 80, 800 and 800 claims a second. The second has races of 12. A quarter of the claims come from newcomers, the rest from 83 residents, and the four liars are careless ones.
One binary had a switch for each change, and the variants ran in turn, three times each. The seats' windows were still those that narrow for lateness. Times are in ms, and the medians and dials are those of the middle run.

| No liars | Headline p99 | Median: all | newcomers | losers |
|---|---|--:|--:|--:|
| Before | 1,294, 1,294, 1,294 | 746 | 1,016 | 725 |
| Only: no lookup after a win | 1,229, 1,221, 1,229 | 553 | 840 | 725 |
| Only: no lookup after a loss | 1,294, 1,294, 1,294 | 746 | 1,016 | 532 |
| Only: a checkpoint in the handshake | 864, 868, 864 | 717 | 729 | 700 |
| Only: a late seat has no head start | 1,294, 1,286, 1,294 | 746 | 1,012 | 729 |
| The first three | 610, 606, 610 | 549 | 561 | 528 |
| **All that is kept** | **610, 610, 614** | **545** | **565** | **528** |
| The first three, and newcomers send to two seats at once | 668, 668, 668 | 553 | 565 | 528 |

| Four liars | Headline p99 | Median: all | newcomers | losers | A newcomer's dials |
|---|---|--:|--:|--:|--:|
| Before | 1,843, 1,565, 1,630 | 954 | 1,278 | 926 | 20.2 |
| Only: no lookup after a win | 2,294, 1,917, 1,696 | 700 | 1,036 | 909 | 16.0 |
| Only: no lookup after a loss | 1,712, 1,638, 1,810 | 967 | 1,270 | 709 | 17.9 |
| Only: a checkpoint in the handshake | 1,360, 2,310, 1,851 | 913 | 930 | 889 | 15.4 |
| Only: a late seat has no head start | 1,901, 2,294, 1,614 | 942 | 1,262 | 926 | 20.2 |
| The first three | 2,064, 995, 2,056 | 680 | 700 | 664 | 14.0 |
| The first three, and no head start for a late seat | 2,056, 979, 999 | 676 | 709 | 651 | 13.9 |
| The first three, and writes that were passed over are hedged at once | 1,106, 995, 1,057 | 680 | 700 | 668 | 14.0 |
| **All that is kept** | **1,384, 1,065, 983** | **676** | **696** | **664** | **13.9** |
| The first three, and newcomers send to two seats at once | 1,933, 2,056, 1,696 | 684 | 696 | 664 | 14.0 |

A newcomer now takes 20 ms longer than the average claim, where it took 270. With liars the goal was 1,100, and one run in three misses it. The headline of so short a run hangs on some 15 claims.

For one claim among 13 operators, a newcomer received 9,447 bytes and sent 1,969. It now receives 3,812 and sends 1,772. A resident receives 1,153 and sends 887. Those are TLS bytes; packets were not counted.
A newcomer still dials all 13, and shakes hands with two. It cannot know which are near, and an earlier trial of five at random was slower.

## No lookup after a win

A record that was signed with random bytes in this call cannot have been certified before the call. So its certificate is all that `Claim` promises. A key that always signs alike still needs the lookup.

## No lookup after a loss

A rival's certificate for version 1 proves that the claim is not saved. It does not prove that the name is taken: the rival may have released it years ago, and a liar would gladly show that certificate for ever.

- **Exact freshness was not found.** It needs something signed since the call began, and about this name. Nobody may be told the name before the outcome. The fold could endorse losers too, but that is more entries in every race, and would still miss a release that is certified ahead of the log.
- **Kept: the rival held the name within 30 s.** Its record has a path to a recent checkpoint, or five of its signers endorsed it no earlier than they signed a recent checkpoint. Otherwise the client looks the name up.

That is weaker than before, and the wide check's judge allows for it. Two things keep it narrow. A version 1 with one of the claimant's keys is never taken for a rival's.
And a desk shows a late claimant the newest version that it knows. Desks used to prefer the slot's own record, so in a first draft even honest seats called a name lost that had been released a moment before. Now it takes a liar.

## The time in the checkpoint

Stored checkpoints had to keep their digests, and a checkpoint lies in the middle of answers, certificates and rescues.

- A field at the end, if bytes remain, works only for the outermost value.
- A further value of the certificate's flag would leave the time outside the bytes that are hashed, and a rescue has no such flag.
- **Kept:** the shard's number stops at 63, and its byte holds 127. Adding 64 says that a time follows. A time of 0 is then malformed, so each value has one encoding.

The published vectors only gained entries. The check that a state's time is its checkpoint's had a trap: the simulator's forgers copy a true checkpoint and give it a false state. Their forgeries would have failed on the time alone, and the attacks would have passed unexamined. They use `fold.Bind` too.

## A checkpoint in the handshake

A first draft asked for the checkpoint in a message, one round trip after TLS. Go's server cannot send application data before the client's Finished. But the OCSP staple is free-form bytes in the first flight, and needs no new certificate. The client asks through ALPN, so readers and peers pay nothing.

Such a proof lasts 6 s like any other, and never beyond the checkpoint's 30 s. It is then renewed by a lookup in the background. So a resident does what it did before, and an honest server never makes a client rely on the whole 30 s.
The price is a clock: a replaced key counts among the four for 30 s longer, and for ever against a clock that can be set back.

A browser cannot see a staple. It asks its gateway for `/v1/checkpoints/SHARD`, beside its request for mirrors. That was not timed.

### The test that hung

With the draft, `TestAReaderGoesPastRelaysThatAreCutOffToTheirOperators` never ended. It was stuck in its opening claim, and not in the read that it is about. Its relays answer pings and pass writes on, but hear no operator.
The proof's lookup had been leading the client away from them by accident, since a relay that refuses a lookup is left. The draft took a checkpoint of any age, made no lookup, and offered the claim to the same silent relays for ever.

The real rule ends that when the checkpoint is 30 s old. But updates never made such a lookup, and a test showed that they had always hung there. So a client now hangs up on a relay that has held a write for longer than an honest one does.
If all the relays of four seats go deaf at once, a claim takes about half a minute.

## Hedging

**A new reader's dials.** Its hedge counted as a lone ask too, and was hedged in its turn with another race. Without mirrors that made 24.0 dials for each reader, and now 13.0, in three runs each. The p99 is 272 ms either way.

**The first seat's head start.** A new client gives its first seat 80 ms and a round trip. A near liar could hold its checkpoint back, and have that time on top. So any wait beyond two round trips comes out of it.
The lab's liars cannot touch a handshake, so the tables show no clear gain, and only a test with stand-in seats does. Giving no head start at all is worse.

**Writes that a seat has passed over.** The guess was that with the lookups gone, newcomers beside liars would be the tail. It was residents: in one liar's city they had come to trust that seat, which then left some claims unanswered, and each of those waited 2 s.
An honest seat answers nearly in order. So a write is hedged once its seat has answered one that was sent 250 ms later, as in TCP's fast retransmit. Hedging at that very moment broke `TestAStallIsNotHedged`, with 1.5 copies of each write, because a stall ends in a burst of outcomes in any order.
The seat now has 80 ms more. A liar that delays every write alike escapes this rule, and is left to the spot checks.
