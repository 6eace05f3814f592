# Storage: a log of pages, and a tree that is its own index

## The problem

An operator must hold 40 million names in under 150 bytes of memory and 450 of disk each, compute a root for 20,000 new
names a second, give 300,000 paths a second, and restart with 2 million names within 10 s. The first design put records in
Pebble, with a tree of hashes beside it.

## What we chose

The tree needs each name's hash, version and digest in memory anyway. Eight more bytes say where the record is, and then
nothing is left for a key-value store to do. So records go into a file that only grows, and the tree is rebuilt from it at
every start, which checks every page too. The same file is what peers fetch ([catch-up](catch-up.md)).

- A page is up to 256 KiB of rows. A row is a record, and the place of its name's version before. Every 256th version of
  a name is also kept in memory, so a request for old history cannot make a server walk a long chain.
- The checkpoint's file is replaced whole, after its pages are synced. Appending to it would save syncs, but a damaged
  last entry would look like a torn one, and the ledger would roll back a commit without a word.
- The tree is two arrays without pointers, of leaves (84 bytes) and nodes (72), in 16 independent parts. Subtrees of up to 6
  names keep one hash; those below it are computed when a path needs them.
- `Prepare` computes a checkpoint's hashes without touching the tree. `Commit` only stores them.

## Measurements

All on 32 vCPUs of an Intel Xeon (model 207) with 128 GiB, **shared with other work at load averages of 60 to 120**. So
the tables give the process's CPU time, kernel and collector included. Files were in the page cache: nothing here says
what a cold disk costs. Records have 130 bytes of data. "Popular" is Zipf 0.9 with a fifth of the names absent.

    go test ./internal/store/ledger -run - -bench Ledger -cpu 4 -names 2000000
    cd experiments/pebble && GOMAXPROCS=4 go run .

| CPU a name | ledger, 2M names (3 runs) | Pebble 2.1.7, 2M (3 runs) | ledger, 40M (1 run, 8 threads) |
|---|---|---|---|
| write, in synced batches of 20,000 | 9.4 to 10.3 µs, **with both roots** | 9.8 to 12.0 µs, no root | 16.3 µs |
| uniform read | 6.5 to 7.2 µs, **with its path** | 13.0 to 13.9 µs, no path | 8.5 µs |
| popular read | 5.1 to 5.4 µs, with its path | 9.1 to 10.7 µs, no path | 6.4 µs |
| `Newest`, one name at a time | 2.6 to 3.0 µs | | 5.3 µs |
| disk a name | 252 bytes, written once | 293 bytes, written 4.7 times | |
| live heap a name | 103.5 bytes | a cache of 100 bytes a name + 128 MiB | 101.5 bytes |
| start, wall time | 1.3 to 1.8 s | not measured | 20.7 s |
| peak resident memory, whole benchmark | 576 to 628 MiB | not measured | 5,017 MiB |

Pebble was barely tuned (a Bloom filter, a 64 MiB memtable), and its writes were measured while filling it from empty. It
would need the tree as well, and a second key for old versions. What it would give is a start that does not read
everything, if the tree were stored too.

**The size of a bucket**, at 2M names, one run each, side by side:

| `bucketSize` | live bytes a name | popular read | `Prepare` |
|---|---|---|---|
| 2 | 138 | 3.8 µs | 6.5 µs |
| **6** | 104 | 5.4 µs | 8.1 µs |
| 16 | 93 | 9.4 µs | 13.2 µs |

With the collector's quarter on top (`internal/headroom`), 2 would miss the 150 bytes.

## Wrong guesses

We expected hashing and the read system call to be the cost of a lookup. A profile gave them about a sixth and a ninth of
it; half was waiting for memory. So there is no memory-mapped file, whose pages would count as resident, only a cache
of 65,536 parsed records.

- Putting the arrays in huge pages (`MADV_HUGEPAGE` on 20 MB slabs) did nothing that we could tell from noise on this virtual
  machine: a popular read took 6.5 and 6.9 µs against 6.9 and 7.4. It was not kept.
- Walking 32 names down the tree in step, so that their cache misses overlap, did help (8cc5072; f80bf65 is the tree
  without it): a popular read went from 6.3 and 7.1 µs to 5.1, `Commit` from 3.4 and 3.6 to 2.2 and 2.4.

## Limits

- Readers never wait for the disk or for hashing, but do wait while a checkpoint's entries are linked into the tree. The
  whole `Commit` of 20,000 names, syncs included, took 25 to 63 ms on this loaded machine; the pause is a part of that.
- Each page costs 72 bytes of memory and one read at the start. A registry that lists something every second adds 31
  million pages a year, about 2 GB. Keeping only the upper levels of the log's tree in memory would fix that; it is not done.
- A damaged page is [fetched again and mended in place](bugs/rot-in-every-ledger.md). Nothing looks for damage between starts, so a page that nobody reads can stay bad unseen.
