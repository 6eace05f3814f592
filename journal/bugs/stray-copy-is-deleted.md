# A server deleted an administrator's file whose name began like one of its own

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** `ledger-table-before-upgrade.tar` was gone after a start. The test then showed the same for copies of bases, images and the floor, and `ledger-floor-14.bak` would have been read as a floor.

**The cause.** Files were recognised by a prefix, or by a `Sscanf` that ignores what follows.

**The fix.** Each package tests whole names, and `ledger.IsFile` lists a ledger's. Every listing and every removal of a directory was read. That also changed the home's `heard-*.rosters`, the old files of use, `init --import`, the index of keys, the copy of `ark audit --follow`, and `ark browse --uninstall`, of which the last three removed whole directories.

**The cost.** None.

**What is left.** `ark renew` takes every `*.cert` in a name's directory of the home for a certificate to renew, and an operator every warrant in its directory `relays`. People put files in both on purpose.

**The test.** `TestALedgerNeitherReadsNorRemovesAnAdministratorsFiles` in internal/store/ledger, `TestAUsersCopyIsNoPartOfTheMemory` in internal/store/heard, and `TestAnIndexThatIsGivenUpLeavesOnlyAnAdministratorsFiles` in internal/store/keyindex.
