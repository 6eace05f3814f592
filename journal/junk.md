# Bounding junk

**The problem.** One address that edited 800 names of its own grew every ledger by 481 GB a day, and four liars' lanes could add 1.9 TB. Rates cannot bound that, since a landrush needs them high. Allowances count only claims. The aim was under 50 GB a day beyond the 56 GB that 2,000 writes a second need, with no landrush throttled, and no owner locked out.

[growth.md](../docs/growth.md) describes what was built.

## Where the count lives

| Option | Outcome |
|---|---|
| Each operator meters the lanes by itself | Not built. A restart forgets the count, so a seat and its peers would disagree on what it may send. |
| The fold charges a bundle's cost, as it does for allowances | Not built. A small claim costs 1,100 and adds 290 bytes, and losers and hedges add nothing. A budget that let the load through would let liars add four times as much in large records. |
| **The fold charges each winner's size, and operators withhold receipts** | Chosen. The debts are put into a checkpoint's state as the bills are. No verdict depends on them. |

The budget is a rule of the roster, in an odd extension, so no verifier has changed. Debts end with the epoch. Otherwise a lower budget would leave honest lanes overdrawn for days, and an overdrawn lane cannot carry the amendment that would mend it.

## Keeping a mob from spending an honest seat's day

| Option | Outcome |
|---|---|
| A lane that has spent its savings slows to what it earns | Not built. One address would spend the savings for a launch, and then compete with owners for 110 writes a second. |
| A fixed ration for each name and source | Not built. One that is small enough for a mob of a million names would stop a registrar on a quiet day. |
| A table of what each name has lately added | Not needed. The tree already has the offset of each name's newest record, which says how far the ledger has grown since. That takes no memory, and outlasts a restart. |
| **Rests that grow with the scarcity** | Chosen. Nothing is looked up or stored until half of the savings are gone. |

These first versions failed, on paper or in the package's model of nine desks:

- **A bound on *k*,** so that no owner would wait for more than minutes. A larger mob then empties the budget, and it was to compete with owners by chance. But a refusal costs the mob nothing, so it would take each second's earnings within milliseconds. With no bound the wait is longer, but it ends.
- **Half of the earnings for each lane.** After a landrush the debt of claims took its half for hours, and 2,000 updates a second were refused. One address in either lane would also have halved the other. Earnings now go to the lane that is nearer to empty.
- **Rests counted in the ledger's growth alone.** A lone writer waited for growth that only it could make. On real processes it got one write a second for 90 s. A source's clock now also runs with what the seat earns.
- **Charging only a liar's own lane.** A liar can show each update to one honest operator, which marks it first and must then repair it in its own lane. With the rule for that taken out, the simulator has an honest lane overdrawn within 35 s. A lane is now the source of the repairs that it leaves.

## Measured

Four operators ran on six cores of an AMD EPYC, over loopback, under the default rules. One address offered 1,300 updates a second of 4,096 bytes, to 800 names. Another made 2 claims and 5 small updates a second.

| Seconds | 0 to 60 | 60 to 90 | 90 to 120 | 150 to 180 | 210 to 240 |
|---|--:|--:|--:|--:|--:|
| The ledger's growth, MB/s | 4.9 | 3.2 | 0.12 | 0.21 | 0.28 |
| Left of the savings for updates | 57% | 44% | 45% | 46% | 46% |
| The second address's p99 for updates, ms | 184 and 237 | 121 | 49 | 87 | 128 |

Four seats earn 0.296 MB/s. All 1,679 of the second address's writes were saved. That is one run, on a machine that was busy with other work. The landrush of 40 million claims, and the mobs of many addresses, have run only in the model, where the landrush leaves a third of the savings.

## What is left

- The bound is one for all 13 seats, and nine must carry the load. So the 27 GB a day beyond it cannot fall unless seats can lend each other their budgets.
- Nine seats have 2% to spare at 2,000 updates a second, and only if the load is even. A seat that gets more than its share rations it, and clients then go to others.
- A mob's claims are live names, and each is one more name with which to make owners wait. Only an allowance bounds those.
- The lab's determined liars have no move that spends a budget. The simulator's have three.

## A window is charged at its end

A seat forgot what it had bundled after two checkpoints, but a window's winners are charged only at its draw. In the simulator a mob so overdrew an honest lane of 1 MB by 40 kB. The seat now forgets no claims while any wait for a draw. One that restarts within a window still forgets, and a liar's lane can pass its budget by one window's allowance.
