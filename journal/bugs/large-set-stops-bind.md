# One owner's 17 short lines stopped BIND and a signing Knot from taking the zone

**It is fixed.** No release had it.

**Found by** a tester, a model, in the cure of [export-drops-records](export-drops-records.md).

**How it showed.** After a claim with 17 lines such as `@ WKS 192.0.2.1 6 32000`, every transfer failed with "ran out of space".

**The cause.** Each record was bounded, and no set was. This one had 68 kB.

**The fix.** A name's records are exported up to 32,000 bytes, and a write of more is refused. With 60,000, a Knot that adds a ZONEMD record still failed.

**The test.** `TestServersLoadWhateverOwnersWrite` has long records and large sets on both sides of each limit.
