# On Windows, `ark` does not check who may read a key, and a new key may not outlast a power cut

**It is open.**

**Found by** a model that read the documents.

**How it showed.** It has only been read in the code.

**The cause.** The check of permissions knows only the bits of Unix, and Windows cannot sync a directory.

**Why it is open.** The cure is an access list on the file, and a rename with write-through. No Windows machine was at hand, and an untried change to how keys are written could lose them.

**The test.** `TestAKeyThatEveryoneMayReadIsRefused` in internal/cli/keyfile is expected to fail. It is for Windows only, and has been compiled but never run. No test covers the power cut.
