# A saved EPP command on a host was refused when it was sent again.

**It is fixed.** It was found by a tester, a model.

**How it showed.** The reply to a host's create was lost, and another session updated the host's domain. The same frame then got 2302.

**The cause.** A domain and all its hosts shared one receipt.

**The fix.** Each host has its own, which is voided when anything else changes that host.

**The test.** `TestEachHostRemembersItsOwnLastCommand`.
