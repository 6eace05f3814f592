# JavaScript's updates stayed unknown for good once the name was over 256 versions further on

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** After 260 updates, the repeat of a saved `set` and a rival one both threw `UnknownError`, however often they were made.

**The cause.** A mirror leaves so long a history to its caller, and the client never read it.

**The fix.** If a mirror says so, the client looks the name up, and follows the hash links back to its version.

**The cost.** The outcome comes only after the write's tries have run out, and has no certificate.

**The test.** js/test/owner.test.js.
