# An update that was refused as far too early was applied from a copy

**Found by** a tester of the clients.

**How it showed.** Updates that were signed 310 to 312 s ahead got BADTIME, which says that nothing has changed. Copies that were sent when that time had come were saved, three times in three, though `--dir` was intact.

**The cause.** An update that was over 300 s ahead was refused before its MAC was remembered.

**The fix.** The MAC of such an update is stored before the refusal is sent, if it is well signed, and stays until the update is too old to be accepted. These MACs have a file of their own, since the record of the newest time of signing
would lock the secret out after a restart. If there is no room for one, or the disk fails, the reply is SERVFAIL, which promises nothing.

**The tests.** `TestACopyOfAnUpdateThatWasFarTooEarlyIsRefusedWhenItsTimeComes` and `TestAnEarlyUpdateThatCannotBeRememberedIsNotCalledRefused` fail without it. In the tester's script all six copies now get BADTIME.

**The cost.** There is a new file in `--dir`, `early-updates`, which is written for each such update. It has room for 1,024, of all secrets together. Beyond that a tool whose clock is far ahead gets SERVFAIL in place of BADTIME, and a copy can still be applied.

**Since then** every early update gets SERVFAIL, because the file can be lost: see [update-replays.md](../update-replays.md).
