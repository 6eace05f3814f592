# A dynamic update that saved nothing can be replayed at a second server with the same secret

**It is open.**

**Found by** a model that read the documents.

**How it shows.** One server refuses an update for its prerequisite. Once that holds, and within five minutes, another server applies a captured copy. So does the same server, if it has lost its directory and its clock is set back.

**The cause.** Servers share only the name's history, in which such an update leaves no trace.

**What is fixed.** An update that one server had saved was applied by the other too. A stamp now ends in a hash of its update, which takes 9 more bytes, and a server reads the stamps of all new versions before it writes.

**What was not tried.** Writing a version for each refusal would close the rest, but any error but SERVFAIL promises that nothing changed.

**The tests.** `TestAnUpdateThatOneServerHasSavedIsNotAppliedByAnother` passes. `TestAnUpdateThatOneServerHasRefusedIsNotAppliedByAnother` is expected to fail.

**What the partial fix costs.** A tester, a model, found that a dynamic update waits for a checkpoint if another writer has made two versions since the server last looked. With four seats paused the median was 0.3 to 1.1 s, against 0.07 s, and the longest 3.1 s. None failed.
