# A handover that was signed under a rival roster kept four operators out for good

**Found by** [the eleventh attack](../attacks-on-the-fixes.md#the-eleventh-on-what-adds-up), in the simulator. The cure is the attacker's.

**How it showed.** A retired key and the liars led four operators to a rival of a change of roster, and there told them of a further change, which did not exist. The four signed that roster's last checkpoint.
They then took the true change, but believed none of its checkpoints, even after a restart. Beside silent liars the shard stood still.

**The cause.** An operator remembered a handover by the roster's version alone, which a rival shares. So did its state, and, by reading, the witness that signs its statements.

**The fix.** A handover notes its roster's scope, and binds only there. A state from under a rival supersedes nothing, and the witness takes such a handover back.

**The tests.** `TestLaggardsReturnFromAHandoverUnderARival` in the simulator, with two mutations, and `TestAHandoverUnderARivalStopsNoStatementUnderTheTrueRoster` in internal/core/node.

**The cost.** None.
