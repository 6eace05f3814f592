# The EPP gateway ignored a TRUSTED CERTIFICATE

**It is fixed.** It was found by a tester, a model.

**How it showed.** A block from `openssl x509 -trustout` in client.crt was skipped without a word.

**The cause.** Only blocks of the type CERTIFICATE were read or counted.

**The fix.** Such a block is read too. One that also lists uses to trust or reject is an error that names it. `ark pin` had the same gap, and would have pinned the next certificate.

**The test.** `TestAListedCertificateNeedsNoListedAuthority`.
