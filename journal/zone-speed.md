# The speed of the whole zone

A full transfer of a million names had been timed at 18 s, and their export at 30 s, on a slower machine than this. The goal was 2 s for each.

All figures are from `internal/gateway/export/bench.sh`: a million names with one address each, in 588 pages, and 13 operators on the same six cores of an AMD EPYC. The operators give the exporter no limits. The transfer is signed, and `dig` reads it. Every export had the same checksum. Exports of different builds took turns, and each build's transfers ran together.

## The roofline

| Work | For a million names | On six cores |
|---|--:|--:|
| Read the pages, hash them, and decode and hash each record | 1.1 s of one core, by the profile | 0.2 s |
| Parse the data and write its record | 4.5 s at first, and 1.6 s at the end | 0.3 s |
| Send 28 MB | nothing on loopback; 0.2 s at 1 Gbit/s | |
| Export only: fetch 150 MB of pages | 0.7 s on loopback; 1.2 s at 1 Gbit/s | |
| Export only: check the owners' signatures, in batches | 15 to 20 s of one core | 2.5 to 3.3 s |

So a transfer can take about half a second, and no export that checks every signature can take 2 s on six cores.

## Each change alone

Each row adds one change to the row before. Times are seconds, over three runs.

| Change | Transfer | Export | Its processor time |
|---|--:|--:|--:|
| None | 5.2 to 5.4 | 11.1 to 11.9 | 32 to 34 |
| Read and parse the pages on every core, and send them in order | 1.34 to 1.48 | 6.7 to 7.4 | 34 to 36 |
| Read the usual records without the library's parser | 0.66 to 0.73 | 6.6 to 7.1 | 32 to 33 |
| Skip the signatures that an earlier run has checked | | 6.1 to 6.4 in two runs, and 5.4 to 5.7 on a later ledger | 12 |
| Replay 64 pages at a time, on every core | | 2.5 to 2.7 | 11 |

With all of them a first export, which has no note, took 5.4 s in one run. With the operators' usual limits for a source, a first one took 6.1 s, and two later ones 3.1 and 3.5 s. **On six cores the export misses its goal.** Of its 2.5 s, 0.7 are the download, 0.7 the replay, and 0.9 the tree's root, the index of inclusions and the text.

- **A wrong guess.** Signatures were most of the export's processor time, so skipping them should have cut its time likewise. It gained a tenth. The replay put one entry at a time into its tree, on one core, for 4.2 s, and the signatures had been hiding behind that. On 32 cores the export still took 5 s until the replay was mended.
- **The parser's profile was flat**: a third checks, a fifth the library's lexer, and allocation throughout. So the five usual types got a path of their own, which a test and a fuzzer hold to the general one. For one name, an address fell from 4.5 to 1.6 µs, two NS records from 12.9 to 3.6, and five records with a TXT from 26.8 to 10.7. A zone of richer names is slower in that proportion.
- **Not built.** Keeping the zone's messages in memory would make a second transfer free, but the primary's memory would grow with the registry. Leaving the signatures out of a first export would meet the goal by no longer being an audit. Keeping the ledger between exports would save the download, at the price of a copy of it in every home: whoever exports often can run the primary.

## Work that was done twice

A later export still took 9.3 s of processor time. The figures for each change are from its profiles.

| Change | Before | After |
|---|--:|--:|
| The ledger has built a tree and compared its root, so the audit builds none. It skips the pages of its note, and looks in them only for the names that newer pages have | 2.9 s | none without newer pages |
| The ledger queues its entries, and indexes pages while they come | 0.8 s | 0.3 s |
| The index of inclusions parses only records whose bytes have a `$I` | 0.9 s | under 0.3 s |

On six cores, under the usual limits for a source, and in turn with the old code, later exports took 1.6 and 1.7 s against 2.9 and 3.3. A first one took 22 s of processor time against 27, of which 17 are the owners' signatures, and 4.5, 4.6, 5.9 and 6.1 s on the clock against 5.4 to 6.1. **So a first export still misses the goal.** `GOGC=300` made no clear difference.
