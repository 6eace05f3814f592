# `dig +https` got no answer that was over 4 kB

**It is fixed.**

**Found by** a tester, a model, on real processes.

**How it showed.** dig showed a name's 95 SRV records over TCP and TLS, and an error over HTTPS.

**The cause.** dig needs a `Content-Length`, which Go adds only to a body that fits its buffer.

**The fix.** The gateway sets it.

**The test.** `TestALargeAnswerOverHTTPSHasItsLength`.
