# `ark set` erased data that `ark bulk lookup` had not shown

**It is fixed.**

**Found by** a tester, a model, by reading.

**How it showed.** The lookup left a cell empty, because Persian text had a zero-width non-joiner. A later `ark set` replaced that data with no objection.

**The cause.** Every version that was read was noted as seen.

**The fix.** It is noted only if its cell has the data, or the output is JSON. That costs nothing.

**The test.** `TestDataThatALookupLeavesOutDoesNotCountAsSeen` in internal/cli/bulk.
