# A resent EPP command on a host with IPv4 and IPv6 addresses was refused, or applied twice

**It is fixed.** 691265f4 did not have it.

**Found by** a tester, a model.

**How it showed.** A host was created with an IPv6 and then an IPv4 address. After an `info`, the same frame got 2302.

**The cause.** Reading the domain replaced the host's addresses with the ledger's, which have IPv4 first. That counted as a change of the host, which voids its receipt.

**The fix.** The stored addresses stay if the ledger has the same set.

**The cost.** None.

**The test.** `TestAHostWithBothKindsOfAddressRemembersItsLastCommand` in internal/gateway/epp.
