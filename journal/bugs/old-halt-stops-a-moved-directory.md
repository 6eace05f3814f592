# A directory that moves to a machine with an old halt is halted

**It is open.** A model found it by reading, and a unit test shows it.

**How it shows.** A party halts for a rescue on a machine that has no log, and applies the rescue on another. Later it moves the operator to the first. The operator refuses to start there until the file `halted` is deleted from its data directory. Nothing is lost.

**The cause.** A halt without a log is kept in the keep, in memory and beside the configuration, so that it [stops the true directory](halt-misses-an-absent-volume.md) if that returns. Only a start on that machine ends it.

**Why no cure was built.** A directory that was moved out before the halt, and arrives after it, must be halted, since its key has given a survey. To tell that from one which has run since, the halt would have to say when it was made.

| It could name | Why not |
|---|---|
| the newest roster or rescue that it knows | A machine without its volume may know only the genesis file. Every directory would then seem to have run since. |
| the time | A clock that is behind, as on a new machine, would let a halted key run, and that can lose a saved write. |
| both of those | It takes only a new machine with a wrong clock, in a registry that has been rescued before, to let a halted key run. |
| its survey, which the plan lists | The party halted again on the machine where it applied the plan, so the plan may have only that survey. |

**The test.** `TestAnOldHaltDoesNotStopADirectoryThatMovesIn`, in internal/store/custody, is expected to fail.
