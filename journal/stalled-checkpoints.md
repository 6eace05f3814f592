# Checkpoints that stopped

[A check](check-after-the-siege.md#what-was-found) ran `swamped-roster` on starved cores. With four faults, one shard certified no checkpoint for 208 s, and so no recovering operator was cleared.
We guessed at drafts too large to validate in a round. Then we logged every round twice a second: who had voted for what, what each draft lacked, and where the loop's time went.
Validating 17,000 slots took 127 ms. **The rounds failed because of nil votes**, and behind that lay four more causes.
The stall is cured in part: see [what falls short](#what-falls-short).

## The causes, in the order in which they showed

| What the logs showed | The cure |
|---|---|
| A starved operator hears no pulse for a second, takes the coordinator for absent, and votes nil for good. With four faults all 9 votes are needed. In eight of one checkpoint's rounds 7 to 16, from 3 to 8 voted for the draft and the rest nil. Each dead round was then sat out, for 19 s by round 17. | From round 4 an operator **passes** instead, and may still vote. Nine passes end a round, [since](attack-round-2.md) only that of an absent coordinator. One who came early stays for 2G after the ninth is heard. |
| With 18,000 slots undecided, the review that visits them all took half of the loop's processor time. One that outlasts its period is due again at once, and the peers got 3 ms in between. | That *survey* rests for four times as long as it took. |
| An operator that lacked 479 of the listed certificates sent 4,750 requests in 28 s, since it asked again for all every 750 ms. | It allows 4 ms more for each. |
| Eight had voted, and left the round just before the ninth could; and again in the next. | A *promising* round lingers for 30G. So that a lying coordinator cannot use that, everyone follows five votes. |
| Checkpoints came again, and still nobody was cleared: 20,000 slots of one liar's lane were stuck, and were bundled again at 20 a second, since an operator with many overdue slots holds back. | That number doubles with each 5 s of a slot's age. |

A pass is a proposal of nil, so no message changed. It is not a vote, and it has no part in a proof or a lock. [The model](model.md#the-second-cores-models) already let an operator leave a round at any time.

## The numbers

One run each, on 12 cores of a shared AMD EPYC machine, with world-wide delays on loopback and the logging built in. Each operator got about a third of a core. The load ends at 60 s, and the gang goes on.
Fewer than 9 honest operators are up for most of 8 to 24 s, and the longest gap always overlaps that.

| Build | Longest gap between checkpoints, by shard | The two recoveries |
|---|--:|--:|
| b3d01ec | 170 s, 44 s | 161 s, 158 s |
| passes | 83 s, 58 s; and 76 s, 50 s | 115 s, 114 s; 146 s, 142 s |
| and the rest after a survey | 22 s, 40 s | 131 s, 129 s |
| and fewer requests, with 128 events waiting for each link in place of 8, which we did not keep | 37 s, 69 s | 131 s, 129 s |
| and lingering | 20 s, 34 s; and 29 s, 18 s | 107 s, 105 s; 92 s, 85 s |
| and old slots bundled again, up to 32 in a review | 39 s, 34 s | 82 s, 79 s |
| and up to 256 | 16 s, 26 s | 75 s, 69 s |
| 146f557, while the host kept back some of the processors' time | 76 s, 22 s; and not logged | 89 s, 86 s; 142 s, 141 s |

Every one of these runs passed, the first included. The host's other tenants make them hard to compare, and only in the last two did we notice that: soon after them it kept back 16% of our cores' time.

The simulator has the first cause alone. With four silent, one operator after another is made deaf for 2 s. In a minute there were no checkpoints before, and 9 after (`TestCheckpointsKeepComingAmongStarvedOperators`).

**`spread` still fails, in half of its runs.** It is unchanged. Where it passes, its newcomer needs 17 to 21 s, during 7 of which fewer than 9 honest operators can hear each other, and the rollback comes after 19 s. If the newcomer
is much later, that is a fifth fault, and the registry stops for good, as documented. A slow host does not explain every failure.

| Build | The host kept back | Result |
|---|---|---|
| with the five cures, or all but the last | not measured | 3 passed |
| the same | 3% | the newcomer was late in one shard; interrupted |
| 146f557 | 16%, as measured in the third run | **2 failed**; in the third the newcomer was late too, and it was interrupted |
| 146f557 | 1%, 12% and 5% | passed, passed, and **stopped for good**, which was interrupted |

## Lying coordinators in a landrush

A liar can still let its turn run out, which costs 1.5 to 3 s, or 30,000 to 60,000 slots. We weighed a grudge against those who had done so, and left it: a liar could take nearly as long and then propose.

A draft of 65,536 slots held an idle machine's loop for 53 to 76 ms to look up, and 77 to 89 ms to forget. Both now go 2,048 at a time. Telling the statements' table, the sweep of bundles and the encoding of a proposal still go at once.

On separate machines, one landrush had no checkpoint for 10 s. Four honest operators had stayed a checkpoint behind for 9 to 14 s, after a two-faced liar's turn. As far as the code and their counters show, it had kept
its draft from them, and the others dropped the draft on committing it, so the four fetched every record as pages. The last draft is now served, and the convicted are not asked for it. A liar could also put off that request for ever, by sending
new drafts. These cures have unit tests, and were not measured there.

## What falls short

- **Checkpoints are not prompt where processors are this short.** All 9 are needed, and the slowest hears its peers 5 to 10 s late. One was restarted, and had 20,000 slots to decide again. Another was the gang's target, and
  sent 1,500 requests a second for bundles that do not exist.
- **Recovery takes over a minute there**, and ends 35 to 100 s after the load. It waits for every slot that a liar has left stuck.
- Timers still grow without bound, and from round 17 nobody is skipped. Only the first cure keeps checkpoints from getting there.

## Each mechanism, switched off

We switched off 55 more mechanisms of `agree`, `checkpoint` and `membership`, one at a time. The unit tests missed 36. The simulator was run on 34 of those, at 1,000 to 1,500 seeds, and caught 8. Two went: asking everyone for a restored
draft's slots, and fetching the checkpoint that a clearance names, which a peer's pulse leads to anyway. The others that it missed now have a test each, and are among [the mutations](../internal/lab/sim/mutants_test.go),
but for two that **still have none**: leaving out of a full draft a version whose predecessor did not fit, and checking a draft again after the ledger was busy.

The transcripts that expected a nil vote from round 4 on now expect a pass. Two were rewritten for the new rules: `TestACoordinatedRoundLastsSixGraces` and `TestAnAbsentCoordinatorIsSkipped`.
A first version, which did not pass once it had heard the proposal, failed `TestRacesAreSettledWhileOperatorsRestartInTurn`. The rule was changed, and 400 seeds of that test then passed.
