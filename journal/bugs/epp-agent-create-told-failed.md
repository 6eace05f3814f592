# A saved EPP create was reported as failed if the SSH agent had lost the key.

**It is fixed.** It was found by a tester, a model.

**How it showed.** A create got 1001, and the agent then lost the key. The claim was saved, but `poll` said that nothing had changed.

**The cause.** With such a key, package `owner` dropped a stored claim's outcome, and signed the claim again.

**The fix.** A stored claim that is saved is not signed again. If a pending write has yet to be signed, the gateway waits for the key to return.

**The test.** `TestACreateThatHasWonNeedsNoAllowanceAndNoKeyToEnd`.
