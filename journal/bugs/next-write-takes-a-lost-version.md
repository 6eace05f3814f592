# The next write took the version of one that a rescue had lost

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue lost a write of `ark set` and one of `ark updates`. The next `ark add` and the next dynamic update took those versions without a word, and `ark submit` could then restore neither.

**The cause.** An older guard had been removed, because other homes can race with it. But the home that holds the certificate needs no other home to know better.

**The fix.** Before it stores a signed record, package `owner` asks whether the home has a certificate from before the last rescue for that version or a later one. If so, and a fresh lookup shows that the registry lacks it, nothing is sent, unless the record is that very write. This covers commands, drafts, rows, `ark updates` and `ark epp`. `ark sign` refuses a rival of such a certificate offline.

**The cost.** After a rescue, a name with a lost write cannot be changed from that home until its owner submits the write or removes its file. A registry that was never rescued pays nothing. Another home can still take the version.

**The test.** `TestNoWriteTakesTheVersionOfALostOneUntilThatIsRestoredOrGivenUp` and `TestAnUnreadableCertificateIsNotTakenForNone` in internal/cli/own, `TestNoUpdateTakesTheVersionOfALostWrite` in internal/gateway/updates, and `TestNoCommandTakesTheVersionOfALostWrite` in internal/gateway/epp.
