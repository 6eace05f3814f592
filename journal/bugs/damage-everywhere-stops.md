# The registry stops until a rescue if every operator loses both copies of its checkpoint

**It is open.**

**Found by** a model that read the documents.

**How it showed.** In the test, four operators with sound pages stay `starting`. By reading, the same follows if every large ledger has [a page in another's place](page-in-another-place.md). Nothing false is served.

**The cause.** Only those two files hold the checkpoint's certificate, and no operator resumes from a checkpoint that it cannot prove.

**Why it is open.** No cure was built. A third copy would only move the limit. To certify the checkpoint again from the logs would be a new part of the protocol.

**The test.** `TestTheLossOfBothCheckpointsInEachLedgerDoesNotEndTheRegistry` is marked. The misplaced page has no test.
