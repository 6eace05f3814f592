# An EPP gateway with a full disk stayed ready, and saved nothing

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** After 30 s `/readyz` was 200, and every create had got 2400 or 1001.

**The cause.** Only a failure of the store ended the process, and the store went on taking writes. Signed records and certificates are kept elsewhere.

**The fix.** The gateway also stops if one of those cannot be stored because the disk is full, failing or read-only.

**The cost.** None.

**The test.** `TestAGatewayStopsWhenItsHomeIsFull`.
