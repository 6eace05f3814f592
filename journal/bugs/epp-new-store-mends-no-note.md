# After an EPP store was lost, `ark bulk set` unlocked a domain.

**It is fixed.** It was found by a tester, a model.

**How it showed.** The domain's delete got 1000, unless some command had named it in between.

**The cause.** The gateway looked for a note only in the newest version.

**The fix.** It [replays the name's history](../epp.md#which-is-right-the-store-or-the-ledger), back to the last note that it wrote.

**The test.** `TestAnEmptyDiskFindsANoteThatHasBeenRemoved`.
