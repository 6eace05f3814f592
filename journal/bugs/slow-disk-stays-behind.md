# A wiped operator with a very slow disk does not catch up with a busy shard

**It is open.** Nothing is lost, and no answer is wrong. It is what remains of [slow-disk-never-returns](slow-disk-never-returns.md). A tester of the core found that.

**How it shows.** Testers saw it on real processes, with syncs of 300 to 400 ms, where `ark operator check` asks for 8. The operator stays `recovering` until the load falls, or until so many others stop that the shard waits for it.

**The cause.** An operator takes part only from a recent checkpoint. Each leap to one takes so long that the shard has moved on by the time that it is stored.

**What was tried.** The operator now asks to be let back in from any state, so a shard that needs it gets it. To have the others wait for it before then would let one liar with a feigned slow disk slow the whole shard.

**The test.** `TestAWipedOperatorWithASlowDiskReturnsToABusyShard` in the simulator is expected to fail. Each leap there takes 5 s, and it passes with an ordinary disk.
