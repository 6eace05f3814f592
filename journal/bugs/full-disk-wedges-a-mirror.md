# A mirror that was restarted on a full disk neither exited nor followed again

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The process burned a core with its port closed, and ignored SIGTERM, even once there was room.

**The cause.** Pebble expects a failed write of its manifest to end the process. The index of keys lets it go on, so it repeated a flush for ever, within `Open`.

**The fix.** Such a failure is hidden from Pebble and told to the index, which closes the store and builds it again. To abandon the call instead would have kept its lock and its memory.

**The test.** `TestAStoreWhoseDiskFillsAsItOpensFailsAndCanBeOpenedAgain`.
