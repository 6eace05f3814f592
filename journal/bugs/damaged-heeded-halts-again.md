# A damaged file halted a rescued operator again

**It is fixed.** A tester, a model, found it in [the fix for an absent keep](halt-misses-an-absent-keep.md).

**The cause.** The notice of a halt stays for good, and a damaged `heeded` counted as blank.

**The fix.** A damaged one counts as having heeded the notice. The cost is that such a directory misses a later notice too.

**The test.** `TestANoticeHaltsNoDirectoryThatIsBegunAfterIt`, in internal/store/custody.
