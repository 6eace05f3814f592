# A wiped operator with a very slow disk does not catch up with a busy shard

**It is open.** Nothing is lost, and no answer is wrong. It is what remains of [slow-disk-never-returns](slow-disk-never-returns.md). A tester of the core found that.

**How it shows.** Testers saw it on real processes, with syncs of 300 to 400 ms, where `ark operator check` asks for 8. The operator stays `recovering` until the load falls, or until so many others stop that the shard waits for it.

**The cause.** An operator takes part only from a recent checkpoint. Each leap to one takes so long that the shard has moved on by the time that it is stored.

**What was tried.** The operator now asks to be let back in from any state, so a shard that needs it gets it. To have the others wait for it before then would let one liar with a feigned slow disk slow the whole shard.

To store a checkpoint took eleven syncs, of which six served nothing, so it takes five. One operator of 13 real ones was then wiped under load, with a delay added to each of its syncs, in one run each:

| A sync takes | With eleven | With five |
|---|---|---|
| 100 ms | It was back after 7.8 s, but fell behind again every 6 s | It was back after 7.2 s, leapt once more, and stayed |
| 300 ms | It was back only after the load had ended | It was back after 9.6 s, but fell behind again every 4 to 8 s |

An operator that needs longer to store a checkpoint than the shard needs to make one cannot keep up, however it gets there. It would have to store only every few.

**The test.** `TestAWipedOperatorWithASlowDiskReturnsToABusyShard` in the simulator is expected to fail. Each leap there takes 5 s, and it passes with an ordinary disk.

With [16 checkpoints kept in place of 4](../../experiments/progress/slow-disk-stays-behind.patch) that test passes. But an operator that only ever resumes then let its log grow from 27 frames to 125, and two other scenarios broke. Nor would it let a slow disk keep up.

**What to try next.** Let the ledger commit several certified checkpoints with one set of syncs, and let an operator fold on while it stores a leap. Neither has been built.
