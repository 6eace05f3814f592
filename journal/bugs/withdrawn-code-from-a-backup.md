# A restored EPP gateway published a withdrawn transfer code

**It is fixed.** It came with [the EPP gateway](../epp.md), and was never released.

**How it showed.** A registrar set a code, locked the name, took a backup, and withdrew or replaced the code. After a restore, an unlock put the old code's key into the ledger, and another gateway took the name with it.

**The cause.** During a lock the code is only in the gateway's store. The gateway drops a stored code if the name has had a version since, but this change made none.

**The fix.** To withdraw or replace a code always makes a version, even if that is the same as the one before. It costs one write, and the command fails while the registry cannot be reached.
To have a lock withdraw the code would have been simpler, but a code that is set before the unlock must work after it.

That fix made the version only if the store knew of a code. A gateway that had lost its disk, or ran from an older backup, knew of none, so it withdrew nothing, and the newer backup then published the code.
So any update with an `authInfo` makes a version. A write that a backup had left unfinished also drops its unpublished code if it finds its version taken by the same change, which may be that withdrawal. That last case has no test.

**Name servers that are changed during a `clientHold`** were only in the store too. They are now in the record's note, which `TestABackupBringsBackNoOldLocksOrHeldServers` shows.

**The tests.** `TestABackupDoesNotBringBackACodeThatWasChangedDuringALock` and `TestACodeStaysWithdrawnByAGatewayThatNeverKnewIt`.
