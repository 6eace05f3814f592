# A manager still forgot whose it was

**It is fixed.** It was found by a tester, a model, in [the new rules](../what-is-served.md) before their release.

**How it showed.** A manager that the page had made lost its comment in an `ark set`, and one that went to a new key lost its memo. Hidden records were then called saved, and a dismissal did not ask.

**The cause.** Only `ark protect` wrote the memo, and a transfer drops it.

**The fix.** Any write by `ark` that would lose both puts it into the memo. To keep the comment instead would save other data than a `set` was given.

**The test.** `TestAManagerIsKnownForOneAfterItsCommentAndItsKeyHaveGone`.
