# A large home handed in whichever certificates it could read in four seconds

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A home with 60,000 names saved 30 more writes, whose signers then lost their disks. A later command handed in "the newest", and the rescue lost some of the 30.

**The cause.** Only the process that had stored a certificate knew that it was recent. Any other read the home in no order, until its time was up.

**The fix.** That list is now a file of the home, which every process appends to. It is a hint, and is not synced: after a power cut at the owner's, its last lines may be missing, and `ark rescue certificates` still exports everything.

**The cost.** An append for each saved write, and up to 4 MB in the home for each shard.

**The test.** `TestALaterRunKnowsWhichCertificatesWereStoredLast`, in internal/cli/home.
