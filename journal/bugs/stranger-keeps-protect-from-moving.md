# A stranger can keep a protected name's records from moving

**It is open.** It was found by a tester, a model, in [the new rules](../what-is-served.md) before their release.

**How it showed.** A stranger's name includes `shop.ark`. `ark protect shop` then leaves the records where they are, and says so. An everyday edit of those is refused.

**The cause.** A stranger looks just like [a customer](protect-misses-a-customer.md), since nobody agrees to be included.

**The fix.** None by default, since a refused edit does less harm than a customer's site going dark. The steps name the includer, and `--move` moves the records all the same.

**Also open:** the page offers no second name to a former manager, if a stranger has claimed the name that it still speaks of, and includes it. And `--move` works only in the first run. Given to a name that is protected already, it moves nothing, and says that the records in the name itself win.

**The test.** `TestAnOwnerCanMoveTheRecordsThatAStrangerIncludes`, and `TestAStrangerDoesNotKeepProtectionFromMovingTheRecords`, which is marked.
