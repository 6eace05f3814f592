# `ark audit --json` left out that its rosters might be forged

**Found** as a lead that earlier testing had left, and then reproduced.

**How it showed.** While the registry is down, `ark audit DIRECTORY` [takes the changes of roster from that directory](audit-ignores-rosters.md), though retired keys could have forged them. With `--json` its result was a bare `"valid": true`.

**The cause.** The warning went only to standard error.

**The fix.** The result has it too, in the field `warning`, as that of `ark verify` does. The exit code is still 0.

**The test.** `TestADirectoryIsAuditedByItsOwnRostersWhileTheRegistryIsDown` fails without it.

**The cost.** One more field, in that case alone.
