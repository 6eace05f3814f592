# A mirror's index of keys could take the room that its next checkpoint needed

**It is fixed.** A tester, a model, found it.

**How it showed.** By reading.

**The cause.** The index wrote until the disk was full.

**The fix.** It leaves as much room as it takes, up to 1 GiB. Otherwise it deletes itself, and tries again later.

**The cost.** Such a mirror lists no names meanwhile.

**The test.** `TestTheIndexLeavesTheLedgerAsMuchRoomAsItTakes`, in internal/store/keyindex.
