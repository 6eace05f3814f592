# A liar's copy of the ledger kept a rescued registry from starting

**Found by** a tester of the rescue, on real processes. Nothing was lost, and no answer was wrong.

**How it showed.** A liar took its copy of the ledger on to the restart, and gave that a certificate of one unsigned header. Nine honest parties named that copy first in `ark rescue apply`, which exited with 0. The registry did not start, in four runs of four.

**The cause.** `apply` compared a copy's checkpoint with the restart, and then stored it together with its certificate, which nothing covers.

**The fix.** A copy that is at the restart is taken only if it has no certificate, as a true one has none.

**The test.** `TestARestartIsNotTakenWithALiarsCertificate` in internal/server/rescue.

**The cost.** None.

**Left alone.** By reading, a liar's copy of the plan can make `apply` fail without naming that file.
