# A large checkpoint without a date was written with other pages than were certified

**It is fixed.** No release had it.

**Found by** a tester, a model, who read two fixes side by side.

**How it showed.** A ledger that committed over 16 MiB of records with no date stored pages that did not match its checkpoint. Every operator would have done so alike, so no sound copy would have been left.

**The cause.** [A large checkpoint is written in slices](../draws-in-slices.md), which are bound again with the checkpoint's time. [Revision 4](../dates-beside-liars.md) had just let the pages' date differ from that time.

**The fix.** The update keeps the date with which it was hashed. A commit also compares each slice with its hashes, and stops before it writes one that differs.

**The cost.** One comparison for each page.

**The test.** `TestALargeCheckpointWhosePagesHaveNoDateIsWrittenAsItWasHashed`, in internal/store/ledger.
