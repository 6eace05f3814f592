# A saved draft was called lost once a further holder had signed it

**Found by** a tester of the clients, on real processes.

**How it showed.** Two of three keys signed a drafted claim, which was saved, and the name was edited. The third holder signed the same file and submitted it, as it was told to. That exited with 3, "your record was not saved".

**The cause.** The record is made from the first signatures in the order of the keys, so it had another digest now, and the saved one was taken for an older claim.

**The fix.** A saved claim is the draft's own if the draft has all its signatures.

**The test.** `TestASavedDraftIsStillItsOwnWhenALateKeyHasSignedIt` in internal/cli.

**The cost.** None.

**Tried against it.** If one key had signed two copies, the order of the files decided between "Saved" and "Lost". The signatures of all copies now count, as `TestASavedDraftIsItsOwnBesideACopyThatTheSameKeyHasSignedAgain` demands.

**What is left.** Copies that lack a signature of the saved record cannot show that it is theirs. They are called lost if the name has changed since, with a warning that says how.
