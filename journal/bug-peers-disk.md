# An operator on a copy of a peer's directory voted at once

**How it showed.** An administrator copied a peer's directory to save the download. The operator was live at once in an epoch in which it had forgotten what it said, although all twelve peers answered.

**The cause.** The check for an old disk compared counts of batches, and the peer had signed more. Nothing looked at whose batches the log held.

**The fix.** A log with another seat's batches counts as lost memory.

**The tests.** `TestAnOperatorOnAPeersDiskRejoins` in the simulator. A mutation takes the fix out, and must be caught.

**The cost.** Nothing.
