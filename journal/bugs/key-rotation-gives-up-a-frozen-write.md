# Moving all of a key's names released a stake unasked, and lost a frozen write

**It is fixed.** A tester, a model, found it in the fix of [frozen-for-good](frozen-for-good.md). No release had it.

**How it showed.** An owner gave `ark bulk transfer` all that `ark list` showed. The stake's transfer thawed the slot, and the name's transfer then took it.

**The cause.** Every writing command took a stake, and any change to one gives it up.

**The fix.** Only `ark release` takes a stake, and it says what that gives up. A program that uses the library can still change one.

**The test.** `TestOnlyAReleaseTakesAThawToken`, in internal/cli/shell. A stake is now called a thaw token, and only [older rescues](../rescue-by-replay.md) gave them out.
