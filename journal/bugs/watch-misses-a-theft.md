# `ark watch` said nothing of a theft if the home had only added records to the name

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A new owner saved version 3 with `ark add`, and a thief transferred the name. The watch began at version 4 in silence.

**The cause.** It began at the version whose whole data the home had seen, and with none at the newest.

**The fix.** With no such version it begins at the home's certificates. With neither, it says at which version and owner it begins.

**The test.** `TestAWatchBeginsAtTheHomesOwnWrite` in internal/cli/read.
