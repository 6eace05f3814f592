# A key that was copied without its .pub file listed no names

**Found by** a tester, a model, at 344c211f.

**How it showed.** On a laptop with only owner.key, a lookup did not add the name to `ark list`, so a plain `ark watch` missed its theft.

**The cause.** Only owner.pub was read, and its absence was ignored.

**The fix.** The key itself is read first. An encrypted one needs the .pub file, which is written whenever the default key is opened, and a warning says so while it is missing.

**The cost.** None.

**The test.** `TestALookupListsANameOfAKeyThatWasCopiedWithoutItsPublicHalf`.
