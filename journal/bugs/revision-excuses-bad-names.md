# Under revision 2 of the rules, `ark audit` passed a name that the rules forbid

**It is fixed.** No release had it.

**Found by** a tester, a model, that read the change which added the revision.

**The cause.** The audit does not judge names if the roster has other Unicode tables than its own. It compared the whole rule, and so took `15.0.0+2` for other tables.

**The fix.** It compares only the tables.

**The test.** `TestARevisionOfTheRulesExcusesNoName` in internal/server/audit.
