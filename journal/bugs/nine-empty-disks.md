# Nine operators with empty disks vouched that no name had ever been claimed

**Found by** a tester of the operator's tools, on real processes, four times in four.

**How it showed.** Nine operators lost their ledgers and were started again, while the other four were away. `ark zone` exported an empty zone, `ark audit` called that sound, and a stale lookup said that a saved name had never been claimed. Fresh lookups were refused.

**The cause.** [Checkpoint 0 is believed on the word of nine operators](empty-disk-answers.md). An operator gave that word even if it knew that it had lost its memory, or that its log had got further.

**The fix.** Such an operator does not show a checkpoint until it has a certified one. Nor does a newcomer, as the fix's tester pointed out. A founder that has been prepared with `init` still does.

**The test.** `TestOperatorsThatHaveLostTheirLedgersDoNotVouchThatNothingHasHappened` in the operator, and `TestANewcomerDoesNotVouchForTheEmptyLedgerThatItStartsWith` in the simulator.

**The cost.** Nothing.
