# A copy of a saved draft was called lost if it lacked one of its signatures

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** Keys A and B signed one copy of a claim, and A and C another. The first was saved and the name edited. The second exited with 3.

**The cause.** A copy counted as the saved draft only if it had all of its signatures.

**The fix.** One unique signature in common is enough. A copy with none in common cannot be told from a second draft of the same claim, and loses as that does.

**The test.** `TestACopyThatSharesASignatureWithTheSavedClaimIsItsOwn` in internal/cli/own.
