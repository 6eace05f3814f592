# An EPP update could take a manager's records out of service.

**It is fixed.** It was found by a tester, a model.

**How it showed.** A name took its web and mail records from a manager. An update that added a name server got 1000, and none of them was served afterwards.

**The cause.** The update was judged by the name's own text alone.

**The fix.** `zone.CheckIncludedKept` compares the merged records before and after, for every command on a domain or a host. That costs a lookup of the included name.

**The test.** `TestNoCommandHidesAManagersRecords`.
