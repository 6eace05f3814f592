# An attack on restarts, the upgrade, handovers and the race

The rules that are new in protocol 4 were attacked with the source in hand, and apart from their writing. The attacker had four liars, retired keys, the network, kills, power cuts and restored disks.
Each line below says whether it was run or only reasoned through.

## What gave

| Seam | Harm | Page |
|---|---|---|
| A log that has signed nothing was trusted on twelve answers | A restored disk signed twice, with nobody's word | [unsigned-log](bugs/unsigned-log.md) |
| The note in memory outlived a spare machine's turn | The same, on a key's return after any time | [key-returns](bugs/key-returns.md) |
| Blocks out of order, and false blocks beside late votes | A lying leader stayed, and claims took 1.6 to 2.1 s | [rigged-race](bugs/rigged-race.md) |

## The upgrade held

- **Both folds side by side.** The new fold's state was built into db7e27c's simulator, and given every block that the old one applied, in 600 seeds and the scenarios of rejoining. Over 420,000 blocks, 64,000 checkpoints and 7,400 ends of epochs, the two never differed in what became due, in whether the epoch was closing, or in a byte of the state.
- **Whatever liars put in.** Those runs had no request that the old ration ignored. So both were also given 90,000 random blocks, with forged, stale and too frequent requests, of which 19,242 were ignored for their pace. They agreed on all 10,371 checkpoints.
- **Real files.** db7e27c ran 13 operators under twelve writers, while one operator was killed and restarted until three epochs had ended. All were then killed. The new build was started, killed 0.7 or 1.6 s after its vouch, and started again. In two runs, all 499 and 685 saved writes were there, the audit passed, and there was no evidence. These runs had no liars.
- **A marker planted under the older release** would freeze a name. Both releases refuse its name by the same check (reasoned).

## What else held

| Attack | Why it failed |
|---|---|
| Show a liar's reports to the five honest operators farthest from a good leader, and to the leader 150 to 300 ms later, before any relay can | Run in eight forms. No leader fell. Five so far apart take too long to agree that they have a report |
| Keep one operator content with a chain of its own, while the true one holds reports that are 0.4 s old | Run. The leader fell, even before the cure for false blocks |
| A grant with a damaged or borrowed log, another roster, or a rescue | Reasoned. A lost memory goes first, and the grant names its roster |
| A vouch that a snapshot has kept | Reasoned. It names its run, and every start has a later one |
| Statements after a restart with no rejoin | Reasoned. They are rebuilt from the frames as after a resumption, which has always kept an operator proven |
| Run up an honest seat's ration, or keep it out | Reasoned. A request names its epoch, a seat is charged once in each, and any end lets in all who wait |
| Hold the log under the older rules, or move the time | Reasoned. Every honest report has a clock, and the median of 13 has an honest one on each side |
| Double the patience to switch the race off | Reasoned. It takes five changes of view or nine late leaves, and ten seconds take one change back |

## Limits that were found, by reasoning

- **A second end beside a restored disk.** An outgoing key that has leaked is a fifth beside four liars. If an honest signer of the true end is then taken back to a snapshot, those five and four laggards can grant it a rejoin in an ordinary forged epoch. It is then the ninth staying seat at a second end, and a write is lost with no false digest. Nothing that it or the newcomer sees differs from a true handover.
- **An idle registry's epochs.** Liars can end one every three checkpoints while no write is under way, and each gives a lying leader its credit and its first `Patience` afresh. So it can hold up writes that come seconds apart by about a second each.
- **`wants` is not rationed.** Each liar can have every honest operator send it every block, which for four is a third of what the leader sends.
- **An owner's third record.** Where a rescue freezes only the known records of a version, the owner may sign another. So a transfer that she signed for that version, and that no survey shows, can take the slot of a saved update.
- **Thawing with four more keys.** Four liars and four retired keys need one honest early endorsement for a certificate that thaws. That matters only if the owner has signed rivals.
