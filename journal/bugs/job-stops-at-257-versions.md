# Every new `--job` word was refused once a name had 258 versions

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A nightly job exited with 3 for good, even in the home that had written every version. Another tester found it as `new-job-refused-on-a-long-history`.

**The cause.** The search for an id gave up after 256 versions from servers, and single commands did not use the home's certificates.

**The fix.** The search has no bound, and each page has the time limit to itself. It holds one page at a time, and reads the home's certificates first.

**The cost.** A new word takes time in proportion to the name's history: see [whether a request has run](../has-it-run.md).

**The test.** `TestAWordIsKnownOrNewHoweverLongTheHistoryIs` in internal/owner.
