# After a second rescue, `ark renew` put back a write that the first had ended, and so ended later ones

**It is fixed.** A tester, a model, found it on real processes. No release had it.

**How it showed.** Two rescues left out the same version. A home of `ark updates` had the certificate of the first record, and of later versions that followed the second. Its `renew` restored the first, and three confirmed writes were lost. In another home, `--give-up` gave the second record up, and `renew` then restored the first.

**The cause.** Any certificate from before a rescue was put back if its version was free.

**The fix.** A home's certificate is not put back if it has been set aside for another record's, or if the home has a later roster's certificate of the next version, and that follows another record. A file that is named on the command line still is.

**What is left.** A home that has neither cannot tell that the write was ended. `renew` names an ended write each time, and a packed one cannot be removed as it advises.

**Since then** `ark renew` puts nothing back, and only [names each lost write](../../docs/recovery.md#left-out-writes) for its owner to submit. So it no longer chooses between two records of a version. `TestLostWritesComeBackOnlyByTheCommandsThatRenewPrints` in internal/cli/own shows that it writes nothing.
