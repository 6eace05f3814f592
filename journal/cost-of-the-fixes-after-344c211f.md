# What the fixes after 344c211f cost

**No cost shows beyond the spread of the runs**, except that operators exchange about 1% more bytes for a write in `target`.

344c211f and 0b58f218 ran in turn, three times each, on one AMD EPYC machine of 32 cores, with 13 operators, no relays and four careless liars:

    arklab bench workloads/claims.json --scale 0.25 --wan wan.json
    arklab bench target.json --scale 0.1 --wan wan.json    # with each phase cut to a sixth, 35 s in all

Each cell has the three runs in order. A p99 is that of the worst phase, and for claims of the worst class. No run had a violation.

| | `claims`, 344c211f | `claims`, 0b58f218 | `target`, 344c211f | `target`, 0b58f218 |
|---|---|---|---|---|
| Claims' p99, s | 2.52; 3.59; 1.41 | 2.01; 1.75; 1.26 | 1.07; 1.04; 1.16 | 1.02; 1.03; 1.04 |
| Updates' p99, s | 1.43; 2.55; 0.71 | 1.32; 1.03; 0.68 | 0.60; 0.59; 0.59 | 0.57; 0.58; 0.56 |
| Lookups' p99, s | 1.22; 2.42; 0.43 | 0.71; 0.57; 0.40 | 0.32; 0.32; 0.31 | 0.32; 0.32; 0.32 |
| Requests refused or without an outcome | 1,650; 6,906; 0 | 3; 134; 0 | none | none |
| Cores that the operators kept busy | 16.5; 16.0; 16.0 | 16.1; 16.2; 15.9 | 16.6; 16.6; 15.8 | 16.5; 16.8; 16.1 |
| µs of an honest operator for a write | 294; 292; 281 | 283; 286; 282 | 876; 873; 833 | 871; 888; 851 |
| kB between operators for a write | 15.1; 14.8; 16.4 | 16.1; 16.1; 15.7 | 27.9; 27.8; 27.9 | 28.4; 27.9; 28.4 |
| An operator's peak memory, MiB | 559; 585; 531 | 533; 523; 512 | 922; 901; 908 | 913; 904; 904 |

At that scale `claims` nearly fills the machine, and the host withheld some processor time in the first two pairs. So its better figures are no measured gain, and only the third pair was quiet. None of this shows what separate machines do, or what a run of more than a minute does.
