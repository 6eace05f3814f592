# A restarted operator took claims before it could give their outcomes

**It is fixed.** It cost time only, and only to a caller that had given its claim to that one seat.

**How it showed.** After [the recaps were mended](recaps-spent-on-connecting.md), 16 of 26 restarted operators still signed no list of winners for over 1.5 s. Before that, one claim over HTTP had waited 1.2 s at such a seat's relay.

**The cause.** An operator that lacks the bundles of more seats than liars explain takes its own link to be behind, and waits for `Patience`, which is 1.2 s, before it fetches copies. After a restart those bundles are not on their way, since they were sent while it was down.
In the test the first claim took 1.50 s after each of 24 restarts. With that wait taken out, it took under a second after each of 12.

**The fix.** The wait keeps copies off a link that is already full, so it cannot simply go. It is skipped for `ResumeAfter` from the beginning of a run's first term, unless the shard is at checkpoint 0. New connections have no backlog, and that is the time which an operator is given to catch up.
To skip it until the operator has folded its way to a checkpoint needs no timer, but one on a slow link may never do so. To refuse claims until the fold has caught up needs a rule for when that is. Neither was tried.

**The test.** `TestARestartedOperatorServesClaimsAtOnceThoughItHasMissedManySeatsBundles` was expected to fail, and passed six runs of six with the fix and the same limit. The rolling restarts of real processes were not timed again.
