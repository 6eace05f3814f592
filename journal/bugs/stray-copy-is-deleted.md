# A server deleted an administrator's file whose name began like one of its own

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** `ledger-table-before-upgrade.tar` was gone after a start. The test then showed the same for copies of bases, images and the floor, and `ledger-floor-14.bak` would have been read as a floor.

**The cause.** Files were recognised by a prefix, or by a `Sscanf` that ignores what follows.

**The fix.** Each package tests whole names, and `ledger.IsFile` lists a ledger's. Every listing and every removal of a directory was read. That also changed the home's `heard-*.rosters`, the old files of use, `init --import`, `ark renew`, the index of keys, the copy of `ark audit --follow`, and `ark browse --uninstall`, of which the last three removed whole directories.

**The cost.** None.

**What is left.** An operator renews every warrant in its directory `relays`, where administrators put them on purpose. A hand-in for a rescue still sends every `*.cert` of a name, which can only save a write.

**The test.** `TestALedgerNeitherReadsNorRemovesAnAdministratorsFiles` in internal/store/ledger, `TestAUsersCopyIsNoPartOfTheMemory` in internal/store/heard, `TestRenewingAHomeLeavesAUsersCopyOfACertificateAlone` in internal/cli/read, and `TestAnIndexThatIsGivenUpLeavesOnlyAnAdministratorsFiles` in internal/store/keyindex.
