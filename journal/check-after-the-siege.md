# Checked again, after the siege

Someone who wrote none of the code recorded what clients sent and got back while operators failed under load, and held the records against the promises. This check adds what
[the last](redesign-check.md) lacked: shards, standalone mirrors, changes of roster, determined liars and overload, together with faults.
**There was no wrong answer, and no write was seen to be lost. Two runs failed by stalling, and neither cause was mended then.** [They have since been traced, and mended in part](stalled-checkpoints.md). Thieves take far fewer claims than before, unless processors are short.

## The runs

All were on 13 cores of a shared AMD EPYC machine, with world-wide delays on loopback, but for `arkcheck`'s, which have none. The gang's attack nearly fills those cores by itself, and other work took
some of them during the first runs, so the times say little. The workloads are in [workloads/checks](../workloads/checks), and have at most 4 mob addresses. Each ran as

    arklab bench W.json --wan wan.json --history h.jsonl --history-proofs FLAGS && arkcheck h.jsonl

The last check's Python script judged every such history too, and again caught a flipped bit, an erased name and an altered record. *Stolen* counts lone claims that were made through the client, by the book.
`arklab` counts more, since it includes owners who abandon a claim or sign two. A star marks a history of 5% of the names, whose count of thefts is of that sample.

| Workload, and flags | Liars and faults | At 2cc8fd6 | At b5c6e60 |
|---|---|---|---|
| `honest-nine` | 4 determined; no fault | passed; 0 of 12,000 stolen | |
| `three-thieves` | 3 determined; a kill, a pause, a partition and a wipe, in turn | passed; 0 of 4,385 | |
| `thieves` | 4 determined; the last check's schedule | passed; 71 stolen. Over packets with 0.1% loss: passed; 133 | passed; 67 |
| `ousting`, `--mirrors 3` | 4 determined, of whom 2 are replaced amid kills, a pause and a partition | passed; **1,178** | passed; 45 |
| `spread`, `--shards 2 --mirrors 3` | 3; a new key, a rollback, a wipe, and more | **failed** | |
| `spread-rollback`, the same | 2 determined; a new key, a rollback, pauses, a partition, all killed | passed; 48 | passed; 51 |
| `spread-wipe`, the same | 3, of whom 1 is replaced; a wipe in place of the rollback | passed; 38 | passed; 34 |
| `swamped`\*, `--mirrors 2` | 2; 20,000 claims a second, with a wipe, a rollback, pauses, a partition, all killed | passed; 0 | passed; 17 |
| `swamped-roster`\*, `--shards 2 --mirrors 2` | 2 that also `exhaust`; 15,000 claims a second, a new key, a rollback, kills, pauses, a partition | **failed**; 70. With added logging: passed | passed; 97 |
| `arkcheck`, seeds 310 to 312 | 2 to 4 careless; every fault | | passed |
| The simulator, from seed 5,000,000 | | 66,000 passed | 44,000 more passed |

## Promise by promise

The counts are `arkcheck`'s comparisons in those 20 histories.

| Promise | Checked | Result |
|---|---|---|
| **Saved** | 267,300 certificates; 2,156,209 records found again at the end | held. In `spread`, 37,316 more could not be read at the end |
| **One owner**, and only the owner changes a name | 2,214,713 records; 532,989 signatures; 782,811 names linearizable | held |
| **Fresh**, and "no such name" | 2,480,210 lookups | held |
| Refused is refused | 106,363 refusals | held |
| Evidence is true; the honest agree | 4,951 and 5,733 comparisons | held |
| **Honest about availability** | 4,012 requests in outages, and 1,555 stale reads, in `arkcheck`'s own runs | held |
| A wiped, rolled-back or new operator returns | every one in every run | **not in the two failed runs** |
| **Nobody can freeze a name** | the victims' updates and lookups | in `honest-nine` and `three-thieves` all completed, within 3.4 s. In overload **not met**: `swamped-roster` left 2 to 26 of their 132 to 160 updates undone |
| **Asking does not give a name away** | the table above | held with 9 honest operators up and not starved; otherwise see below |

## What was found

- **Checkpoints can stop under overload, with only four faults.** In `swamped-roster` one shard certified none for over 200 s, of which 74 s came after the attack had ended. A recovering operator is cleared only by checkpoints,
  so two were still out when the run was judged. It then mended by itself. A build that logged the rounds showed the first checkpoints taking 20 to 40 s and 6 or more rounds, which had grown to 11 s each by round 12.
  The likely cause is that all 9 starved operators must validate a draft of tens of thousands of slots in one round, and that timers grow without bound. From round 17 a recovering coordinator is waited for, too.
  The failed run's own rounds were not seen, so nothing was changed. **The later passes are no cure**: in them, recovery still took 98 to 119 s. Worth trying: smaller drafts in late rounds, and always skipping a coordinator that itself says that it is not live.
  *Later: those guesses were [mostly wrong](stalled-checkpoints.md).*
- **`spread` stopped for good, with five operators that had no memory.** That is [the documented limit](../docs/security.md#too-few-operators). The newcomer was not yet in when the rollback came, 21 s after the change was submitted, since each shard made only 5 checkpoints
  in the whole run. The wipe followed, and the gang's two seats rejoin as if wiped when their attack ends. The run was interrupted during its last lookups. Its schedule trusts to timing to stay within four faults, so `spread-rollback` and `spread-wipe` were written, which cannot have more than four lasting faults.
  They are weaker, in that no run has both a wipe and a rollback beside a newcomer. `ousting` lost a rollback for the same reason, before it was first run.
  A second reader confirmed the five faults from the logs, but **did not rule out a bug before them**: the newcomer went uncleared for 17 s beside only four, which looks like the stall above. Nor are the two schedules
  a replacement. They also lack a forging liar beside a rollback, and any need for prompt admission. So `spread` stays, and [still fails in half of its runs](stalled-checkpoints.md#the-numbers); its later faults should wait for each recovery.
- **The earlier theft is cured.** Where thieves took 85 of 89 claims beside one killed operator and 238 of 244 beside two paused, they now took 0 of 155 and 0 of 286, at b5c6e60. Claims wait or are refused instead.
- **The start of a larger outage still costs names.** In that run they took 51 of the 203 claims begun in the three seconds around the start of a partition that they bridged, and 16 when all 9 honest operators were killed.
- **Where processors are short, theft is not "a few".** In the first 5 s of `swamped-roster`, before any fault and at 1,500 claims a second, two liars took 63 of 222 and 81 of 219 sampled claims.
  The first `ousting`, which got only 7 of its 13 cores, lost 1,178 of about 4,400, many of them while 9 honest operators were up.

## Not checked

A rescue; a handover of a directory; power cuts, and separate machines; a large mob; slow, full or torn disks; wrong clocks; retired keys; and the command line, gateways and browser, so nothing that only [owning.md](../docs/owning.md) promises.
No judge but the client verifies a lookup's proof. Each schedule ran one to three times, so a rare race could have been missed.
