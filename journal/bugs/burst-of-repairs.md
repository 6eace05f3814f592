# Under a small daily budget, liars could overdraw every honest seat's lane of updates

**It is fixed.** It came with [the daily budget](../junk.md), and was never released.

**Found by** a tester, a model, in the simulator.

**How it showed.** A liar showed each honest operator a burst of large updates that no other saw. Each repaired them in its own lane, and was then overdrawn. No seat took an update, or a change of roster, until time had repaid that.

**The cause.** Until its budget was scarce, a seat gave each lane room for 3.6 s of its rate, whatever it had left. That is 21.6 MB for four liars, and a repair cannot be refused later. The default budget covers it. One under about 1,500 MB does not, nor does the default beside a much higher `--update-bytes`.

**The fix.** A lane's room is at most a sixteenth of what the seat has left.

**The cost.** None under the default rules. Under the least budget, a lane with over 1,500 updates that have yet to reach the ledger has the rest certified by the log.

**The test.** `TestAttackByLeavingABurstToRepairs`.
