# An EPP lock or a new transfer code silently removed a name's spare key.

**It is fixed.** It was found by a model that read the documents.

**How it showed.** A name had the registrar's key and a second one for recovery. `clientTransferProhibited` got 1000, and left only the first.

**The cause.** The ledger does not say whether a second key comes from a code, and the gateway assumed so.

**The fix.** If the store does not remember setting the key, both commands get 2306. It may be a code from before a restore, so an empty `authInfo` still removes it, and the reply names it. A spare key that a store of the first format had already taken for a code cannot be told from one.

**The test.** `TestNoLockOrNewCodeRemovesASpareKey`.
