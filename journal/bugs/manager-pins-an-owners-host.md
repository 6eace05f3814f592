# A manager chose the key of an owner's host

**It is fixed.** It was found by a tester, a model.

**How it showed.** The manager had `*.www TLSA`, and a delegation under `_tcp.www` into a name that it then released. `ark browse` took its key for the owner's `www`. A transfer did the same, and the release also brought glue past the owner's DS record.

**The cause.** No guard was added where a record existed, and lapsed or unexportable records were removed afterwards. A transfer copied the wildcard without its guards.

**The fix.** [One function](../what-is-served.md) removes such records first, and always adds the guards. A transfer copies them. The same mistake let a manager's wildcard answer for an owner's lapsed delegation or lone DS record, which now get a guard too.

**The cost.** A name may serve a few more empty TXT records.

**The test.** `TestTheSharedCasesOfInclusion`, `TestADismissedManagersWildcardGetsNoPortOfTheBuyersHost` and `TestAllGatewaysAgreeAndNobodyElseGainsAKeyForAnOwnersHost`.
