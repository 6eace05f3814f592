# After a recovery, the new manager's edits were not judged

**It is fixed.** A tester, a model, found it in [a fix](stale-memo-gives-a-stranger-a-key.md) that had not been released, and named its second case `untied-manager-drops-the-key-in-use`.

**How it showed.** A record that the name itself hides was told Saved in the manager that a recovery had made. `ark pin --next` there, or in a manager with a key of its own, dropped the key in use, and visitors were refused.

**The cause.** That fix ignored a manager's word about whose it is, unless its key had signed a version of that name. In a recovery only the spare keys sign.

**The fix.** A name that the manager says it is for, and that includes it, always gives grounds for a question, in `ark` and in the page. `--next` refuses if a host has other keys there than it would keep, and says to give both certificates. A second tester showed that it must also refuse to revive a retired key, and must heed a mere spelling if it would keep nothing.

**The cost.** A stranger who claims the name that a former manager still speaks of can cause such questions. Two tests of the earlier fix now expect them, and still demand that the edit can be made and that the stranger's key is not published.

**What is left.** A manager's word names a spelling. If it named the claim, as an `$INCLUDE` line's pin does, it would need no signature, and a stranger could cause nothing.

**The tests.** `TestAManagerWhoseKeyHasNotSignedForItsNameDoesThatNameNoHarmUnasked`, `TestNextNeitherDropsNorRevivesAKeyInAManagerWithAKeyOfItsOwn` and `TestAManagerWhoseKeyHasNotSignedIsAskedAboutARecordThatItsNameHides`.
