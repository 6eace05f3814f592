# A spare machine whose network came up late ran beside the first

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** It started with the seat's key and an empty directory, and passed the check for another process.

**The cause.** "Nobody answered" was taken for "nobody runs elsewhere".

**The fix.** It waits until five peers have answered, which is as many as can show a link to its seat. A machine whose note in memory shows that it has run the key since its boot is no spare, and does not wait for answers.

**The test.** `verdicts.txtar` in cmd/ark.
