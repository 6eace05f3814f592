# An operator that waited for its peers at a handover logged nothing

**Found by** [the check of the promises](../wide-check.md), whose plan `keys` failed with seed 9101.

**How it showed.** With four operators down, a seat was given a new key that was not started. The epoch ended within a second, and the status said so, but no log did until the four came back. The check goes by the logs, and so reported P51 and P43.

**The cause.** Since [misled-laggards](misled-laggards.md), an operator begins a new roster's first epoch only once eight peers stand there, and only that beginning was logged.

**The fix.** It logs the new epoch as soon as it stands there, and says that it is waiting. The check is unchanged. The first fix logged that only after a restart or a leap, and `keys` still failed. It passed with the second, which is the checker's.

**The test.** `TestAnOperatorSaysOnceThatItWaitsForItsPeersInANewEpoch` in internal/core/node.

**The cost.** One more line in the log at each change of roster.
