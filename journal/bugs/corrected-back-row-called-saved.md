# A bulk row that was corrected and then put back was called saved, and not written

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** One job saved address A, and then B. With the row put back to A it printed `saved`, and the name kept B.

**The cause.** A result was filed under the row's contents, and outlived the write that replaced it.

**The fix.** A job has one entry for each command and name. A row that asks something else takes it over, and drops the signed record of the earlier row as a request. A pending record is still settled first. Results under the old file names are still read.

**The cost.** A script that gives one `--job` to two different `ark bulk set` files for one name makes both changes again when it is repeated. Each file needs its own word.

**Since then.** That cost was the worse fault, so a job no longer writes such a row, and [calls it superseded](bulk-row-saved-but-not-written.md).

**The test.** `TestARowThatIsCorrectedBackIsNotCalledSaved` and `TestTwoCommandsOfOneJobKeepTheirOwnResults` in internal/cli/bulk.
