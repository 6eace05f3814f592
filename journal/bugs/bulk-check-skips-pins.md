# A row that could not be pinned passed the check, and the other rows were written

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A row added a name server beside one that had lapsed. The job exited with 2 after writing its other rows.

**The cause.** The check judged the text, and the pins were worked out only at signing.

**The fix.** The check builds the record that would be signed, by the code that makes drafts. That also finds a row with too many pins, in a claim too, and one that would take a lost write's version.

**The cost.** One more lookup for each name that a row newly refers to.

**The tester's script** claims a name again after releasing it, with the same data, which [now needs `--from` or `--job`](repeated-claim-undoes-a-release.md). So it cannot tell. With a `--job` word on that claim it shows that nothing is written.

**The test.** `TestARowThatCannotBePinnedIsFoundBeforeAnyIsWritten` in internal/cli/bulk.
