# A rescue lost the writes beyond one bad bit in a page's length

**Found by** a tester of the operator's tools, on real processes, from a lead that an earlier one had left.

**How it showed.** Both files of the checkpoint were damaged at all 13 operators, and one bit in the length of a different page at each. With `--despite-newer-checkpoint`, 795 of 1,000 saved writes were lost and not listed, though every page had 12 sound copies.

**The cause.** The plan went from page to page by their lengths, and so read each copy only as far as its first bad header.

**The fix.** It begins where the base's pages end, and wherever it finds no sound page it tries the next byte. A page is sound if it matches the hash before it.

**The test.** `TestOneBadByteCostsTheSalvageOfOnePageAtMost` in the ledger, which spoils every byte in turn.

**Tried against it.** A tester put a well-formed page into a record's data. Behind one bad header it was found, and its claim tied with a saved one, which was given up.
Two cures ranked a page that lies within another below the rest, and each let a liar's copy outrank a true page. [Both were undone](random-plan.md).
The copies that have each record are now counted: `TestAPageInAStrangersDataIsNoRivalOfASavedClaim`.

**The cost.** Damaged stretches are read more slowly.
