# `ark revert` delegated a name to a server in a name that had no owner

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A revert brought back `@ NS ns1.dnshost.ark.` after dnshost had been released. A stranger claimed that, and was the name's server.

**The cause.** Every other command that writes data checks its servers and its `$INCLUDE` line. A revert took old data for checked.

**The fix.** A revert makes the same check before it signs.

**The cost.** A lookup for each such server that comes back.

**The test.** `TestARevertDoesNotDelegateToANameThatHasBeenReleased` in internal/cli/own.
