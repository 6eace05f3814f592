# A dynamic update that saved nothing can be replayed at a second server with the same secret

**It is open.**

**Found by** a model that read the documents.

**How it shows.** One server refuses an update for its prerequisite. Once that holds, and within five minutes, another server applies a captured copy. So does the same server, if it has lost its directory and its clock is set back.

**The cause.** Servers share only the name's history, in which such an update leaves no trace.

**What is fixed.** An update that one server had saved was applied by the other too. A stamp now ends in a hash of its update, which takes 9 more bytes, and a server reads the stamps of all new versions before it writes.

**Why only a write could close the rest.** If the first server writes nothing, the second sees the same bytes and the same history as when a tool with a slow clock sends it that update for the first time. It must apply the one, so it applies the other.

**What was tried.** [A stamp for each update that saves nothing](../../experiments/stamped-refusals/stamped-refusals.patch) makes the marked test pass. But at least 12 cases of `TestNsupdate` then fail, since a refusal promises that nothing has changed, and the tests did not run to their end. A tool that only checks, or repeats an address every minute, would also add a version for ever each time. Servers with secrets of their own do not have the bug.

**The tests.** `TestAnUpdateThatOneServerHasSavedIsNotAppliedByAnother` passes. `TestAnUpdateThatOneServerHasRefusedIsNotAppliedByAnother` is expected to fail.

**What the partial fix cost.** [An update could wait for a checkpoint](dynamic-update-waits-for-a-checkpoint.md), which is fixed.
