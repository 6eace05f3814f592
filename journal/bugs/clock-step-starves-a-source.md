# After a server's clock was set back, earlier sources waited behind any mob

**It is fixed.** A model found it by reading. It was shown by a unit test, and not on real processes.

**The cause.** Shared budgets go first to the source that has [lately had least](small-mobs.md), and that use was dated by the wall clock. After a step back, whoever had come before it seemed to have had far more than anybody since. Its use was corrected only when it was served or turned away.
A mirror also timed its [second questions](../lookup-tail.md) by the wall clock, and so went on asking twice for as long as the step was.

**The fix.** Both go by the monotonic clock, and the correction is gone. It costs nothing.

**The tests.** `TestAModestSourceStaysAheadWhenTheClockIsSetBack` in internal/net/admit, and `TestAskingTwiceEndsOnTimeThoughTheClockIsSetBack` in internal/server/mirror.
