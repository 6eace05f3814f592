# An EPP write that a rescue froze could never be put back.

**It is fixed.** It was found by a tester, a model.

**How it showed.** A transfer got 1000, and a rescue then froze its version. `ark renew` found nothing, and neither registrar could change the name.

**The cause.** The gateway threw each write's certificate away.

**The fix.** It stores the certificate in the home before it answers, as `ark bulk` does, so `ark renew` puts the write back. A domain that the rescue had taken away returns with its contacts. That costs one more commit and about 5 kB of disk for each write.

**Since then** a rescue freezes nothing, and only `ark submit` puts a write back. `TestAWriteIsConfirmedOnlyOnceItsCertificateIsKept` in internal/gateway/epp guards the fix. In cmd/ark, `TestARunningGatewayLosesNothingWhenAllTheSignersAreGone` has a rescue rest on those certificates, and `TestPollTellsOfACreateThatARescueLeavesOutAndThatComesBack` has a domain return with its contacts.
