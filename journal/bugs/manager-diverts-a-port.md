# A manager's wildcard or DNAME could answer the HTTPS question for a port of an owner's host

**Found by** a tester, a model, in the cure of [manager-overrides-the-owner](manager-overrides-the-owner.md).

**How it showed.** The owner had `a A`. The manager's `*.a HTTPS` was served as `_8443._https.a HTTPS`, which sends a browser elsewhere. A manager could also add TLSA and SSHFP records for `a`, and so vouch for a key of its own.

**The cause.** A wildcard answers for every host that does not exist, and the rules knew only the records that say where to connect.

**The cure.** `@ A` of the owner's beside `* CNAME` of the manager's is an ordinary zone, and to leave that wildcard out would take all its hosts offline. So the merge adds an empty TXT record at `_https.HOST`, `_tcp.HOST`, `_udp.HOST` and `_sctp.HOST`, under which no wildcard answers. Gateways invent SOA and NSEC3 records already. A manager's DNAME at the host, its TLSA and SSHFP records, and the aliases that could stand for them are left out.

**The tests.** Five cases in zone/testdata/include.json, which Go and JavaScript share, and `TestAManagersWildcardDoesNotAnswerForAPortOfAnOwnersHost`.
