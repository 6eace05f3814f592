# Claiming a released name, or looking it up, shows it to a server in time to claim it first

**It is open.**

**Found by** a model that read the code, while fixing [released-name-leaks](released-name-leaks.md).

**How it shows.** `Claim` seals version 1, which loses and is opened. It then looks the name up, reads its history, and only then seals the next version. By reading, `Reclaim` and `ark claim --from` also look the name up in the open, and so do `LookupPrivately`, `ark lookup`, a history, RDAP, the page, and `available` in JavaScript and Python.

**The cause.** A claim of a released name must link to the release, and must not repeat an earlier claim. Both are read by the name's hash. The HTTP API takes only names, so its callers cannot look up the neighbours that would hide theirs.

**What was tried.** `LookupPrivately` fetched the neighbours too, which made everyday reads [fail on slow links](released-name-leaks.md). With that lookup, `Reclaim` hid the name. It was not kept, since it is of little use alone, and the forged servers of `TestAReleaseThatRetiredKeysShowedDoesNotMakeAnOldClaimANewOne` serve no tree, so that test would show nothing.

**What a whole fix needs.** A private lookup before every first claim, which is 15 kB and a wait for a checkpoint for each claim of a landrush. A way to read a history among its neighbours'. And lookups by hash over HTTP.

**The test.** `TestAPlainClaimOfAReleasedNameDoesNotSingleItOut`.
