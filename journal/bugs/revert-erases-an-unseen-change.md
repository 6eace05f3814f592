# `ark revert` erased a change that its home had never seen

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Another laptop had added an MX record. `ark revert NAME 1` erased it with exit code 0, where `ark set` stops.

**The cause.** The check exempted every change that works its data out from the name, as `add` does. But `revert` replaces everything.

**The fix.** `revert` is checked as `set` is, and has `--force` too. `ark history` shows the data, so it counts as seeing it.

**The cost.** A revert from a new home takes a lookup first, or `--from`.

**The test.** `TestARevertStopsAtAChangeThatHasNotBeenSeen` in internal/cli/own.
