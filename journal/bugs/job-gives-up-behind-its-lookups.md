# On a slow link, a job gave up behind its own lookups

**Found by** `TestALargeJobCrossesASlowLink`, which failed in 1 of 12 runs at 344c211f, and in 1 of about 45 later ones.

**How it showed.** At 1 Mbit/s, `ark bulk set` looked up 5,000 names in 12 s, and then had no write answered for 15 s, so it stopped. In runs that passed, the first answer took up to 14 s.

**The cause.** The full link makes lookups late, so the client sends them to more servers. Their spare answers are still arriving when the writes begin, and the outcomes wait behind them.

**The fix.** The job's timeout begins only when as long again as the lookups took has passed, or one timeout if that is less.

**The cost.** An outage that begins just after the lookups is reported that much later.

**What is left.** The spare answers still waste the link. A client that knew its own link to be full would not ask more servers.

**The test.** `TestAJobWaitsForItsLookupsSpareAnswersToCrossTheLink`.
