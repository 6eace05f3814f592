# A ledger with no last byte

**The problem.** Time broke the ledger before size did, in three ways. A model that studied growth found them with small stand-ins.

| | What happened | When, at 2,000 writes a second |
|---|---|---|
| The pages were one file, and ext4 ends a file at 16 TiB | With a limit of 24 MiB, every operator exited at the same byte | after 358 days, or 9 beside four liars |
| A row's place was its offset above 17 bits of length, in 64 bits | In a build that wrapped at 4 MiB, later claims were "Saved", and 194 of 198 lookups failed | after 7.9 years, or 74 days beside liars |
| A start read every page's header, one call after another | A page took 157 to 249 µs when it was not cached | each year added 4 to 7 hours |

## Segments

A segment is 16,384 pages, so it is a complete subtree of the log's Merkle tree, with one root. It has a file of pages, which never changes once the next begins, and a *table* of its pages' offsets and hashes. The table's name holds the segment's number, offsets and root.
A start lists the directory, reads the headers of the open segment, and compares the root of it all with its checkpoint's. If those differ, and no damage after the tables' pages explains that, it believes no table, and reads every header as before.

| Choice | Others, weighed on paper |
|---|---|
| **A fixed number of pages** | With a fixed 1 GiB, a segment has up to 28 subtrees, and a quiet shard's open segment has millions of headers to read. With 4,096 pages a busy year makes 49,000 files. With 65,536, a start after a boot reads headers for up to 13 s. |
| **The table is a file of its own** | At the end of the segment's file, it would have needed a copy of every old ledger, and would have moved the positions by which [two damaged ledgers mend each other](bugs/sector-in-every-ledger.md). Now the files of pages, one after another, are the one file of earlier releases. An old `ledger-pages` stays as it is, and its first start only writes tables. A kill then costs the segment at hand. |
| **The root is in the name** | In the table, it costs an open for each segment. A catalogue of all roots would be a third kind of file that can disagree with the others. |
| **A table is read an entry at a time** | Live names are spread over all segments, so to load and check 1.2 MB would be the price of most cold lookups. Each offset has a checksum, and each hash is hashed up to the root. |

A table follows from its segment's headers, and those in turn can be mended from the table, so the daily check now compares the two. Only if both are damaged does a server stop, and its next start fetches the pages. An audit and a rescue's plan read every header, since their files may be a liar's.

The tables replace [the nameless files](bugs/memory-grows-for-ever.md), which were written again at each start.

**Measured** with `go test ./internal/store/ledger -bench BenchmarkStart -pages 200000`, once, on a busy AMD EPYC with ext4 on a virtual disk. That is 28 GB of pages of 140 kB, not in the system's cache. It times the reading of the log, and not of the [images](images-of-the-tree.md).

| | A start | From an offset to its page |
|---|--:|--:|
| Every header, as before | 68 s | 0.3 µs, with all tables in memory |
| The first start, which also writes 12 tables | 39 s | |
| A later start, which reads 3,392 headers | 0.53 s | 1.7 µs |

The first two differ only by the disk's noise. By arithmetic the last is at most 2.5 s at any age, plus the listing of the directory.

## Places

Each row has the place of the version before, and that is hashed into its page.

| Option | |
|---|---|
| Let the number grow past 64 bits | It changes no page, but every entry of the tree grows, and every image needs a new format. |
| Write 0, and keep the pointers in a local index | The index needs an entry for every version, and must be built as pages arrive. A catch-up is quick because it looks no earlier version up. |
| Leave the length out from a revision of the rules on | Old and new places would be mixed at an offset that a start must learn from somewhere, and a registry that never amends would still wrap. |
| **Leave it out from 64 TiB on, and set the top bit** | Chosen. Places still grow along the log, so the tree and its images are untouched. The offset alone picks the form, and below 64 TiB no byte changes, so no revision is needed. A row beyond takes two reads. |

## What is left

- **The daily check** reads every page, and has no budget in bytes. A start that finds damage in an old segment reads all the pages after it.
- **A second directory** and **a base** of live records [have been built since](bases.md).
