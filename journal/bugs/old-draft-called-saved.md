# `ark submit` called an agent's drafted claim saved on the strength of an old one

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** A name was claimed with a key in an agent, and released. A new draft of the same claim exited with 0.

**The cause.** An agent signs alike each time, so the draft was the old record, byte for byte. The draft did not say which kind of signature it had.

**The fix.** A drafted claim notes for each signature whether it is unique. If none of the saved record's is, and the name has moved on, the command exits with 11 and says what has become of the name. It does so too for a draft that did save the claim, since nothing tells the two apart. A draft that an earlier release has signed has no such note, and is judged as before.

**The test.** `TestAnAgentsDraftThatEqualsAnOldClaimIsNotCalledSaved` in internal/cli/own.
