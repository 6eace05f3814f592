# A seat that was killed while it held a sponsor's claims back sent them after its restart, and never billed them

**It is fixed.** A tester, a model, found it on real processes, as what [an earlier fix](full-keep-lets-claims-out-unbilled.md) had left.

**How it showed.** The keep was full, and the seat was killed between the frame with a held bundle and the frame with its report. Five claims were saved, and four billed.

**The cause, the fix and the cost** are the second of [crash-leaves-claims-unbilled](crash-leaves-claims-unbilled.md).

**The test.** `TestARestartedSeatSendsNoPricedBundleFromItsLog`, in internal/core/lanes.
