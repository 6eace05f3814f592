# A row that had found nothing to do in format 1 undid a later change

**It is fixed.**

**Found by** a tester, a model, in a fix that had not been released.

**How it showed.** A job on a server found a name as it was claimed before the upgrade. The owner moved the site, and the job's repetition on the owner's laptop moved it back.

**The cause.** Two exceptions of [one fix](old-job-repeated-after-upgrade.md) contradicted each other. The idle run left no trace, since the old version would stop a repetition. But the home that had written that version was exempt from being stopped.

**The fix.** That exemption is gone. A trace would not have been enough, since an idle run before the amendment can leave none.

**The cost.** In every home, a named job that goes back to data from before the amendment needs a `from` column.

**The test.** `TestAJobFromBeforeTheAmendmentIsNotRepeatedAfterIt` in internal/cli/bulk.
