# One lost file of pages made a start take hours

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** With one file of 2.5 MB deleted, an operator and a mirror were not ready after 95 s. The operator had no admin port, and ignored SIGTERM. Now both are ready after 5 s.

**The cause.** After each bad page the check began again, and threw away up to 16 MB of later pages that it had read side by side.

**The fix.** The check notes every bad page of a batch and goes on, and so does the rebuilding of an image. The admin port opens before the ledger, and says what the server is doing. A signal during that reading ends the process at once.

**The cost.** `/healthz` now answers during a start, so `ArkOperatorDown` also looks at `ark_operator_opening`.

**The test.** `TestFindingALostSegmentCostsOneReadingOfTheLedger` in internal/store/ledger, and `TestScripts/slow-start` in cmd/ark.
