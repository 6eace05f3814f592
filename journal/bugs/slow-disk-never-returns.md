# A wiped operator with a very slow disk never asked to be let back in

**Found by** testers of the core and of the operator's tools, on real processes, from a lead that an earlier one had left.

**How it showed.** With syncs of 300 to 400 ms, where `ark operator check` asks for 8, a wiped operator made one leap after another for as long as there was any load. If enough others then stopped, the registry halted, since nobody could let it in any more.

**The cause.** It asked to rejoin only when it was within four checkpoints of its peers, and each leap took longer than that.

**The fix.** One that has lost its memory asks from any state that it has reached. It then has its grant by the time that the shard needs it, and a shard that needs it waits for it.

**The test.** `TestAWipedOperatorWithASlowDiskIsLetBackInBeforeItIsNeeded` in the simulator.

**The cost.** Nothing. Such a disk still cannot keep up with a busy shard that does not need it, so the operator stays `recovering` until then.
