# Testers on the real system

Four testers who had written none of the code each had about an hour at 093e92c. They had the promises and the known bugs, and nobody's view of what was safe. A find counted only if it showed on the unchanged programs, as separate processes,
and not in a control run. Each had four cores of a shared machine, and wrote its own checker. Further testers then went at the fixes.

## The first four

| Part | What it ran | What it found |
|---|---|---|
| The core | 22 runs of 4 to 16 seats and 1 to 3 shards, with kills, pauses, cuts, wipes, failing disks and 360 changes of roster. 50,361 writes were saved, and 136,236 lookups fresh. No liars | [retired-too-soon](bug-retired-too-soon.md), and the lead to [shortened-wait](bug-shortened-wait.md) |
| The operator's tools | 14 random walks through the runbook, with 332 procedures and 94 rescues. 54,944 writes were saved. Also upgrades, and 312 commands that were cut off. No liars | [rescue-past-unreadable-checkpoints](bug-rescue-past-unreadable-checkpoints.md), [going-back](bug-going-back.md), and the lead to [second-import](bug-second-import.md) |
| Clients and connectors | 22,754 dynamic updates against a model, zone transfers to BIND, NSD and Knot, 9,219 DNS answers against BIND's or NSD's, and the JavaScript client and the commands under 33 faults | [other-command-called-saved](bug-other-command-called-saved.md), [updates-lost-disk](bug-updates-lost-disk.md), [comment-lost-with-a-ttl](bug-comment-lost-with-a-ttl.md), [serial-reused](bug-serial-reused.md), [claim-repeated](bug-claim-repeated.md), and the leads to [capital-sharp-s](bug-capital-sharp-s.md), [partial-zone-file](bug-partial-zone-file.md) and [watch-skipped-versions](bug-watch-skipped-versions.md) |
| A record against every promise | 27 runs with 0, 2 or 4 liars, 2,697 lives of processes, 36 changes of roster and 4 rescues. 60,859 writes were saved, and 124,324 reads answered. Its checker caught all 18 falsified records | [five-snapshots](bug-five-snapshots.md), which was known, and the stall below. It could not judge P15, P55 or P66, and eight others only in part |

**A stall on starved cores.** Beside four liars with the whole strategy `delay`, no update was saved for 11 to 25 s, and up to 261 lookups were refused, in four runs of four. The liars' floods left those four cores no time to spare.
The same script was then run three times on twelve cores. No lookup was refused, the checker passed, and the longest gaps between updates were 4.2, 3.2 and 2.9 s. The likely cause is that updates wait while an epoch ends, which a liar can ask for, and that full lanes then take long to drain on a starved machine.

**Runs that proved less.** Two of the core's runs missed the 60 s for a recovery, with some 60 traced operators on four cores. A repeat of one passed. The other had 16 seats, and was not repeated. One write ended 3.27 s after its deadline, where 3 are allowed, while two registries shared the cores.
Five operators [stopped with no known signal](bug-failure-taken-for-a-stop.md).

## Leads that were left

- A retired process whose key is later given *another* seat seems to stay retired until it is restarted. The runbook has that key destroyed.
- An operator whose every sync takes about 200 ms might never get near enough to a busy shard to ask to rejoin.
- With `--despite-newer-checkpoint`, a copy of a ledger from before an earlier rescue can offer records which that rescue gave up. One of those could tie with a true write, and both would then be listed as given up.
- A page's header that is damaged in every copy may hide the later pages from such a plan.
