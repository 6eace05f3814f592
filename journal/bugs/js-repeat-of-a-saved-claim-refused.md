# In a closed registry, the repeat of a saved JavaScript claim was refused

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The claim was saved and its reply lost. The same call then threw `NotOpenError`, which says that nothing was written.

**The cause.** [The name was read](page-locks-a-won-name.md) only if the caller gave the option `earlier`.

**The fix.** Every claim that is turned away reads its name privately, as Go's does.

**The cost.** One private lookup before each such error.

**The test.** js/test/owner.test.js.
