# `ark set` made a manager forget whose it was

**It is fixed.** It was found by a tester, a model, in [the new rules](../what-is-served.md) before their release.

**How it showed.** After a `set` of a manager with a chosen or an accented name, its hidden records were called saved, and a dismissal did not ask.

**The cause.** Only a comment said whose it was, and the usual spelling was looked for in the encoded name.

**The fix.** `ark protect` says it in the memo too, which a `set` keeps. The spelling is read in Unicode.

**The test.** `TestAManagerIsKnownForOneWhateverBecomesOfItsText`.
