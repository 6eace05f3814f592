# EPP put a domain with an unusual DS record on hold, and refused to end the hold.

**It is fixed.** It was found by a tester, a model.

**How it showed.** A DS record of digest type 3 had been saved before such records were refused. A create with one and no server also succeeded, and its first server got 2306.

**The cause.** Records were judged when they were published, so one that had been held back counted as new.

**The fix.** A command is judged by all that the domain would publish with nothing held back, before and after.

**The test.** `TestARecordThatIsHeldBackIsJudgedOnlyWhenItIsAdded`.
