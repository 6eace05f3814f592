# The page told an owner to delete a key that held a name

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** An owner made a key, claimed a name with its file in another tab, and pressed *Start again* in the first. The page said that the file "holds no name yet. Delete it".

**The cause.** The page assumed that a key which it had not opened was unused.

**The fix.** It says to keep the file if that has been used. Asking a mirror would not do, since nothing proves that a key holds no name.

**The cost.** None.

**The test.** `TestADoubleClickActsOnce` in internal/gateway/web, which had demanded the untrue words.
