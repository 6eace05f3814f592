# An operator that stayed out of a rescue billed claims that the rescue had lost

**It is fixed.** It came with protocol 5's bills, and was never released. A tester, a model, found it by reading.

**The promise.** [Any operator can give any seat's statement](../../docs/sponsors.md#billing), and all give the same.

**How it showed.** Four real operators ran under a sponsor's claims, in a build whose sheets of bills cover 6 s and not an hour. One stopped, and the others went on for some seconds. Two of those then lost their disks. The rescue kept the stopped operator's checkpoint, and the fourth operator ran on without taking part. Once that one had rejoined, its statements had 184 names where the others' had 118. Four runs of four differed so.

**The cause.** A statement reads a copy of the sheets, which a running operator only ever extended. The rescue had put other sheets at the same versions. A restart mended the copy, and so did the next sheet, unless the wrong one was in an earlier file of 256.

**The fix.** The operator remembers the last sheet that it has copied. If the ledger no longer has that one, it checks the whole copy again. The same four runs then agreed.

**The test.** `TestTheCopyGivesUpASheetWithTheLedger`, in internal/server/sponsors.
