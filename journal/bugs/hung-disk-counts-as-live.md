# An operator whose disk hung passed /readyz and counted as live

**It is fixed.** A tester, a model, found it.

**How it showed.** With four file systems frozen, `ark status` said that 13 were live. `ark roster submit` replaced a fifth seat, and the registry stopped.

**The cause.** The status noticed only a loop that stood, and frames are stored in the background.

**The fix.** An operator also says that it hears from no peer while a frame has waited over 5 s for the disk.

**The cost.** In an idle registry it can take 10 s to show.

**The test.** `TestAnOperatorWhoseDiskHangsSaysThatItHearsFromNoPeer`, in internal/server/operator.
