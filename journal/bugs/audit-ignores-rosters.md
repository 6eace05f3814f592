# `ark audit` could not audit a directory while the registry was down

**Found by** a tester of the operator's tools.

**How it showed.** After a change of roster that the auditor had not seen, and with the registry down as it is during a rescue, `ark audit DIRECTORY` exited with 6, although the changes lay beside the ledger.

**The cause.** It asked only the operators for changes of roster.

**The fix.** It still asks them first, since retired keys could have forged a directory together with its rosters. If too few answer, it follows the directory's own changes, warns of that, and does not remember them.

**Test.** `TestADirectoryIsAuditedByItsOwnRostersWhileTheRegistryIsDown`. The tester's case now exits with 0.

**The cost.** Such an audit first waits for the operators, for `--timeout` at most, as it did before it failed.
