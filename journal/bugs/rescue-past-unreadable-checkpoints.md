# A rescue silently gave up writes that every operator still had

**How it showed.** A tester of the operator's tools found it on 13 real operators, three times in three. Both checkpoint files were damaged at every operator, and the runbook's cure was followed: a rescue from a mirror's ledger.
That mirror had been down for 25 s. The plan went ahead from its checkpoint with no flag, said that all 13 had a log, and listed 10 writes. In two of the runs, 285 of 323 and 367 of 479 saved writes were lost and not listed.

**The cause.** An operator's log is trimmed up to its checkpoint, so a survey is complete only together with that checkpoint. A survey whose checkpoint could not be read had none, and still counted as having a log. The plan also ignored all pages that no checkpoint covered.

**The fix.** If the log has been trimmed up to a checkpoint that the ledger does not show, the survey has that checkpoint's number. A plan from an older one is then refused, like any other that passes over a checkpoint.
If it is told to go on, it carries over the records in the sound pages of every copy that it is given. They have the lowest rank, as anything has that one liar could supply.

**The test.** `TestAPlanNeitherOverlooksNorLosesTheWritesOfALedgerWithoutItsCheckpoint`, with a damaged checkpoint and with a missing one. The tester's script was run again: the plan was refused, and with the flag none of 863 saved writes was lost.

**The cost.** One liar can make a plan need `--despite-newer-checkpoint`, as it could before with a false certificate. With that flag the parties must use the same copies of the ledger, and the plan holds in memory all that those have beyond its checkpoint. No format changes.
