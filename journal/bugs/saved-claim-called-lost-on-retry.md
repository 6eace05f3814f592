# With a key in an agent, a saved claim exits with 3 if the name changes before the command ends

**It is open.**

**Found by** a model that read the documents.

**How it showed.** A claim was saved, and its owner edited the name from another machine before the command had its certificate. It exited with 3, and said that this claim or an identical one is saved. With a key in a file it exits with 0. A later run is a new request, and rightly reports the name as it is.

**The cause.** An agent signs alike each time, so the record could be a claim of long ago.

**Why it is open.** A proof that the name was free during the call would settle it. That has to come before the claim is sent, and waits up to a checkpoint, so every claim with such a key would lose its races. It was not tried. Exit code 11 would let a script take a name that was released long ago for its own, and 7 would have it retry for ever.

**The test.** `TestAnAgentsClaimThatIsOvertakenInItsFirstRunIsToldSaved` in internal/cli/own, which is expected to fail.
