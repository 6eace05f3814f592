# Transfers that nobody read took gigabytes of the zone's primary, and kept it from stopping

**It is fixed.**

**Found by** a model that measured real processes.

**How it showed.** 16 secondaries' addresses began 256 full transfers of 10,000 names with large records, and read nothing. With `GOMAXPROCS=32`, `ark zone serve` went from 48 MiB past a cap of 6 GB within 20 s. Among names that are slow to parse, it also took over a minute to obey SIGTERM, on three busy cores.

**The cause.** Each transfer read one page and parsed one batch ahead for every core. A batch was bounded by its text, and 20 bytes of a WKS record can take 8 kB. A batch that had been begun was always finished.

**The fix.** All transfers [share one allowance](../../internal/gateway/export/order.go) for reading ahead, and each has one place of its own, so that stalled ones stop no other. A batch has at most 32 names, and is given up between two of them. The same load peaked at 1.6 GB, and the primary stopped in 1 s.

**The cost.** While stalled transfers hold the allowance, each other one parses on one core. A lone transfer of 180 MB was no slower.

**What is left.** By reading, each transfer remembers the hash of every edited name that it has passed, until it reaches that name's first version.

**The test.** `TestStalledReadersOfTheZoneShareOneBoundOnReadingAhead`.
