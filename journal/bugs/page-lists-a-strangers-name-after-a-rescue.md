# After a rescue, the page listed a stranger's name as the owner's

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue gave a claim up, and a stranger claimed the name. The list went on showing "version 1".

**The cause.** A fresh record replaced the browser's note only if its version was higher.

**The fix.** It counts unless the browser has noted a later version since the lookup began.

**The cost.** None.

**The test.** js/test/remember.test.js.
