# A repeated `ark add` whose record had lost was not made again

**Found by** the review of d98578b, in its part on writing, as a lead.

**How it showed.** `ark add` ended with an unknown outcome, and another writer took that version. Run again, the command exited with 3, although the guide says that `add` and `remove` make their change again.

**The cause.** Finishing a pending write did not know that the change may be redone.

**The fix.** The file `pending` has a new optional field that says so, and the command goes on if such a write has lost. It costs nothing.

**The test.** `TestARepeatedAddWhoseRecordHasLostIsMadeAgain`.

**Tried against it.** A second reader ran nine variations on a cluster, and repeated each command twice. The winner had made the same change, removed the same record, added a clashing CNAME, transferred the name or released it, or a third command had finished the write.
`remove` was made again too, and `set` and `add --from` rightly were not. No change was made twice, and none of the winner's records was lost.
