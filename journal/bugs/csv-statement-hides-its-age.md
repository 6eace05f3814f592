# A statement's rows claimed a whole month, and had only a part of it

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** An operator that was still copying its history gave 300 claims of 400 for the present month. The text and JSON gave the time of their counts, and the CSV did not.

**The cause.** The rows had the end of the period that was asked for.

**The fix.** The column `to` has the time up to which the counts hold, and a note says so even if there is no row. A new column would have broken programs that read the last one.

**The test.** `TestAStatementsRowsEndWhereTheirCountsDo` in internal/cli/serve.
