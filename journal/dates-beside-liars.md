# Dates beside liars and absent operators

**The problem.** [The agreed time](agreed-time.md) was the median of 13 clocks. An absent operator's clock stands still, so four liars and three absent operators [backdated the ledger](bugs/liars-backdate-the-ledger.md), and the false proofs verified.

The options were weighed on paper, and the last two rows in the simulator and in spec/gate/dates.go.

| The time is | Can liars backdate? | Wrong honest clocks that let four liars put it ahead |
|---|---|---|
| The median of all | Yes, with three absent | 3 |
| The fifth latest clock | No | 1 |
| The fifth latest, with each operator holding back a clock that its peers contradict | Yes, just after a start | 3, but 1 just after a start |
| The median of those heard since the last checkpoint | Yes, in the first checkpoint after a stall | 3, and 1 with four unheard |
| **That, with no date if it lags the fifth latest clock by over 10 s** | No | The same |

**What we got wrong.** We expected "heard lately" to be enough. But the executor reads no clock, so it can measure "lately" only in checkpoints, and liars can stop those. They stall the log just after three operators go down, and go on an hour later. The absent have then been heard since the last checkpoint.

No rule can mend that by choosing a better time. Five clocks that are late and eight that are early are either five honest operators after a stall, or four liars and one wrong clock, and the log looks the same. So in that case the pages get no date. A proof is then refused, and never false. The checkpoint keeps its time, since claimants wait for that at an opening, and four liars with one fast clock could otherwise keep them out.

**A second mistake.** At first the time was compared with the clocks as they stood at the checkpoint. A tester, a model, then [killed all 13 operators](bugs/crash-leaves-versions-undated.md), and the writes from before the crash got no date. It is now compared with the clocks as they stood when the records became due.

**Why 10 s.** An idle registry ends a checkpoint every 5 s, at the fifth tick, so most of its clocks are 5 s old.

**A sibling.** An operator that knew of a change of roster reported no clock, so that the old roster's checkpoints would stop looking recent. Liars can keep that epoch open while one operator is down, and every write meanwhile got the date of the change. Operators now go on reporting, and the executor leaves those clocks out of the time. So the time still stops, and after 10 s the dates do too.
