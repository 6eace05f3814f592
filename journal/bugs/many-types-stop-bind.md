# One owner's records made BIND refuse the whole zone

**It is fixed.**

**Found by** a tester, a model, on real processes.

**How it showed.** An owner put 51 types for private use at a host, and 51 more in a name that hers included. A BIND secondary took no more changes of anybody's, and the exported file did not load.

**The cause.** BIND allows 100 types at a host. Each text was bounded, but their merger was exported.

**The fix.** A host is exported with its first 28 types for private use, the owner's first. A limit of 100 would not do: BIND 9.18 loaded a signed file with 49 types at a host, and refused one with 51, since each type's signatures count too.

**The cost.** Further types are served only by gateways, like those of [export-drops-records](export-drops-records.md).

**The tests.** `TestManyTypesAtAHostStopNoSecondary` runs BIND, NSD and Knot, and a BIND and a Knot that sign. It restarts that BIND, and has another load the signed zone from a file. Only that last step fails with a limit of 99: a signer that restarts within a quarter of an hour has no such file yet. `TestAHostIsExportedWithItsOwnersPrivateTypesFirst` checks the order.
