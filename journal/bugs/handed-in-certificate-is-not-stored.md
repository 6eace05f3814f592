# A halted operator acknowledged certificates that it had only in memory

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** An owner was told that its certificates had been handed to an operator. The halt then got SIGHUP or SIGKILL, and was repeated. The plan gave up nothing, and the write was gone.

**The cause.** The collector stored what it had only when its time was over. It also acknowledged what it had no room for. And a client remembered an address as served, so it passed over a new halt there.

**The fix.** Each message's certificates are synced to a small write-ahead log before the reply, and the next halt moves them into the survey. An operator that cannot store them hangs up. A client remembers the connection that it has served, and not the address. SIGHUP still ends a halt, which now loses nothing.

**The cost.** One sync for each message of up to 64 certificates.

**The test.** `TestACertificateIsDurableBeforeItIsAcknowledged` and `TestACertificateThatCannotBeStoredIsNotAcknowledged`, in internal/server/rescue, and `TestEachHaltAtAnAddressIsHandedTheCertificatesOnce`, in client.
