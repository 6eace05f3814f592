# On a full disk, `ark epp` neither started nor ended, and flooded its log.

**It is fixed.** It was found by a tester, a model.

**How it showed.** It logged 66,084 lines in 25 s, and ignored SIGTERM.

**The cause.** Pebble repeats a failed flush for ever, and its `Open` waits for one.

**The fix.** An error of the disk in Pebble's background work ends the process, as a failed commit does.

**The test.** `TestAStartOnAFullDiskEndsTheProcess`.
