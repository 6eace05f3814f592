# A BIND that signs the zone can stay one edition behind until the next

**It is no bug** of this project's. It happens within BIND 9.18, after a transfer that has succeeded.

**Found by** a model, in `TestRandomRecordsAndIncludesStopNoSecondary` with 25 rounds on two cores: 6 seeds of 9 failed.

**How it shows.** Two editions come within a moment. BIND transfers both into its unsigned copy, logs "receive_secure_serial: unchanged", and serves the first. It answers each NOTIFY with "zone is up to date". The next edition cures it.

**No owner's data causes it.** With nothing but plain TXT records it showed in 4 runs of 4. With `--interval` at 5 s, signing must take that long for it to happen.

**The test** therefore gives that one server one more edition, after 5 s. A zone that it cannot take still fails the test.
