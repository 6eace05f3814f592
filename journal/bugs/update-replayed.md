# A dynamic update that saved nothing could be replayed at a second server with the same secret

**Found by** a model that read the documents.

**How it shows.** One server refuses an update for its prerequisite. Once that holds, and within five minutes, another server applies a captured copy. So does the same server, if it has lost its directory and its clock is set back.

**The cause.** Servers share only the name's history, in which such an update leaves no trace.

**Why only a write can close it.** If the first server writes nothing, the second sees the same bytes and the same history as when a tool with a slow clock sends it that update for the first time. It must apply the one, so it applies the other.

**What was tried.** [A stamp for each update that saves nothing](../../experiments/stamped-refusals/stamped-refusals.patch) makes the marked test pass. But at least 12 cases of `TestNsupdate` then fail, since a refusal promises that nothing has changed, and the tests did not run to their end. A tool that only checks, or repeats an address every minute, would also add a version for ever each time. Servers with secrets of their own do not have the bug.

**The cure.** One write for each change of server is enough, in place of one for each refusal. The memo says which server holds a secret. Any other answers SERVFAIL, and one that takes over refuses all that was signed before. That replaced a stamp in every version, and the reading of up to 1,024 versions, which [could wait for a checkpoint](dynamic-update-waits-for-a-checkpoint.md). A takeover at every update would let two busy servers refuse each other's updates for ever, so one that is running waits until the holder has been idle for 15 s.

**What it costs.** Two servers can no longer share a secret's load. A transfer of the edited name drops the memo, and the next server to be asked then takes the secret with no refusal.

**The tests.** `TestAnUpdateThatOneServerHasSavedIsNotAppliedByAnother`, `TestAnUpdateThatOneServerHasRefusedIsNotAppliedByAnother` and `TestABusyServerKeepsItsSecretUntilAnotherStarts`.
