# A manager's wildcard or DNAME can answer the HTTPS question for a port, other than 443, of an owner's host

**It is open** for wildcards and a DNAME at the host. Any record of the owner's at `_https.HOST` keeps both out.

**Found by** a tester, a model, in the cure of [manager-overrides-the-owner](manager-overrides-the-owner.md).

**How it shows.** The owner has `a A`. The manager's `*.a HTTPS` is served as `_8443._https.a HTTPS`, which sends a browser elsewhere.

**The cause.** A wildcard answers for every host that does not exist.

**What was fixed.** The manager's CNAME, DNAME and NS records at or under `_https.HOST` are left out.

**Why the rest stays.** `@ A` of the owner's beside `* CNAME` of the manager's is an ordinary zone, and to leave that wildcard out would take all its hosts offline. The other cure is to invent a record at `_https.HOST`, but a zone holds only what was certified.

**The tests.** A case in zone/testdata/include.json. `TestAManagersWildcardDoesNotAnswerForAPortOfAnOwnersHost` is expected to fail.
