# One owner's HTTPS record kept Knot from reading the zone file that it had written

**It is fixed.**

**Found by** a model that had Knot 3.2 and NSD 4.6 write the hostile owners' zone as text, and load that again, as a secondary does when it restarts.

**How it showed.** With `HTTPS 1 . alpn=a,a` in the zone, Knot refused its own file: "empty comma-separated list item".

**The cause.** Its parser fails on a comma after a protocol of one character.

**The fix.** Such a record is not exported, and its write is refused. No registered protocol is so short.

The same trial, and random transfers, corrected the first form of the cure for [export-drops-records](export-drops-records.md). BIND refuses a zone with two RESINFO records at a host. Knot cannot write an IPSECKEY that has a key and no algorithm, or read NULL. Both Knot and NSD fail on odd types in a CSYNC. NSD fails on a WKS with no port, and misreads a backslash in a name.

**The test.** `TestKnotReadsTheZoneThatItHasWritten`.
