# `ark sign` overwrote a draft that had changed while it was shown

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A second signer signed a draft in a shared folder while the first was reading it, and that signature was lost. A corrected draft was replaced by the withdrawn one.

**The cause.** The command read the file, waited for a person, and replaced the file unseen.

**The fix.** It reads the file again just before it writes, with the folder locked. It pools the signatures of the same draft, and refuses another.

**What is left.** Where a lock does not reach the other machine, as in a synchronised folder, two signers who write at the same moment can still lose a signature. `ark submit` then says that one is missing.

**The test.** `TestASignerKeepsWhatWasWrittenToTheDraftWhileItWasShown` in internal/cli/own.
