# A repeated `ark add` whose record had lost was not made again

**How it showed.** `ark add` ended with an unknown outcome, and another writer took that version. Run again, the command exited with 3, although the guide says that `add` and `remove` make their change again.

**The cause.** Finishing a pending write did not know that the change may be redone.

**The fix.** The file `pending` has a new optional field that says so, and the command goes on if such a write has lost. It costs nothing.

**The test.** `TestARepeatedAddWhoseRecordHasLostIsMadeAgain`.
