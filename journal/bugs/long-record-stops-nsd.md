# An APL record of 65 prefixes, or an HTTPS record of 63 parameters, stopped NSD from taking the zone

**It is fixed.** No release had it.

**Found by** a tester, a model, in the cure of [export-drops-records](export-drops-records.md).

**How it showed.** After such a claim, NSD logged "bad transfer" for every transfer.

**The cause.** NSD holds 64 fields in a record, and counts each prefix or parameter as one.

**The fix.** A record with over 62 is not exported, and its write is refused.

**The test.** `TestServersLoadWhateverOwnersWrite` has long records and large sets on both sides of each limit.
