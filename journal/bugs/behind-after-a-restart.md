# A restarted operator takes claims before it can give their outcomes

**It is open.** It costs time only, and only to a caller that has given its claim to that one seat.

**How it showed.** After [the recaps were mended](recaps-spent-on-connecting.md), 16 of 26 restarted operators still signed no list of winners for over 1.5 s. Before that, one claim over HTTP had waited 1.2 s at such a seat's relay.

**The cause.** An operator that lacks the bundles of more seats than liars explain takes its own link to be behind, and waits for `Patience`, which is 1.2 s, before it fetches copies. After a restart those bundles are not on their way, since they were sent while it was down.
In the test the first claim took 1.50 s after each of 24 restarts. With that wait taken out, it took under a second after each of 12.

**Cures, neither of which was tried.** The wait keeps copies off a link that is already full, so it cannot simply go. It could be skipped for the bundles of blocks that were decided before the operator started. Or the operator could refuse claims as not ready until its fold has caught up, which needs a rule for when that is.

**The test.** `TestARestartedOperatorServesClaimsAtOnceThoughItHasMissedManySeatsBundles` is expected to fail.
