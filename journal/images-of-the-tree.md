# The tree of names in mapped images

**The problem.** The tree was all in memory, at 104 bytes a name, and every start built it from all the pages. At 40 million names that was 4.2 GB and 24 s. The goals were 1 GB and 5 s there, 3 GB and 15 s at 160 million, and 80,000 new names a second.
An index on disk brings a danger that one in memory does not have. If it wrongly says that a name is free, an operator endorses a second owner.

## The design

The first byte of a name's hash chooses one of 256 parts. Each has:

| | Bytes a name |
|---|---|
| an image: its entries, sorted, as of some page, in a file that never changes | 80, on disk |
| the entries that have come since | at most 5.3 |
| hashes, down to buckets of at most 16 names | 6.5 |
| for each 8 entries of the image a key and a checksum, and a Bloom filter | 2.5 |

When more than a sixteenth waits in memory, the part with the oldest image writes a new one. So the work comes in pieces of 1/256, and the parts end up evenly staggered. Checkpoints wait while a part's later entries are copied, and readers only for one assignment. Below two million versions nothing is written.

**Why no image is believed.** Without [outlines](#outlines), a start hashes every entry, and compares the root with the certified one before anything is answered. The keys, checksums and filter are computed from the same bytes, with a secret seed, and are never stored. Every later read copies its block and checks the copy.
The root does not cover where a record is stored. The file's CRC finds an accident there. A forgery is found when the place is used, by a reader or for a new row, since the page then shows another record.

## Options

| | |
|---|---|
| Store the hashes too, and check each bucket when it is first used | A prototype started in 0.2 s. But the replay of later entries touches a quarter of the buckets anyway, the filter could not be trusted before a check of all, and each bucket would have two states. Not built at first: see [outlines](#outlines) |
| Hashes in an array of fixed depth, as that prototype had | A name that shares 22 bits with another costs 4 million hashes, so anyone could fill one bucket with thousands and make each of its paths slow. The trie of forks stayed |
| One image for the shard | It needs room for two, and writes 13 GB in one burst. Not built |
| Several levels of images | Less writing, but each path and each new name would read a bucket from every level. Not built |
| Pebble | See [storage](storage.md) |
| All in memory | [experiments/resident-tree](../experiments/resident-tree), and the old column below |

## Measurements

The ledger alone, on six cores of an AMD EPYC virtual machine whose other cores were busy, with 40 million records of 130 bytes of data: 10 GB of pages and 3.2 GB of images. The first five rows are three alternating runs on one directory, with the files cached. The others are single runs. `size_test.go` in the ledger has the commands.

| | db7e27c | With images |
|---|---|---|
| Start | 23.2, 26.4, 24.4 s | 5.2, 5.5, 5.4 s |
| Memory that the system cannot take back | 4.16 GB | 0.89 GB at the peak, of which 0.57 live |
| The leaf of a name that is taken | 5.1, 6.2, 5.5 µs | 1.1, 1.1, 1.2 µs |
| The same for a free name | 0.20 to 0.22 µs | 0.29 to 0.31 µs |
| A record and its path, for any name alike | 9.6, 8.1, 7.9 µs | **13.0, 11.4, 11.0 µs** |
| Start on eight shared cores | | 4.4 s |
| Start with nothing in this machine's cache | | 8.9 s |
| Start with one image lost | | 13.2 s |
| Start with no images, as after an upgrade | | 31.6 s, 0.70 GB; each entry was written 4.8 times |
| A checkpoint of 80,000 new names, each second for 30 s | | 436 ms at the median and 541 at worst; 1.02 GB; 875 bytes written for a name, of which 255 are its row |
| Lookups meanwhile | | p99 0.03 ms, and 25 ms at worst |
| An import of one million names; of 40 million | | 2.6 s; 120 s |

Over half of a start's processor time is SHA-256, at 2.44 hashes a name. A path costs more than before because buckets have up to 16 names and not 6. They keep 6 up to 8 million names.

A rush reads a bucket for each new name. So it needs the images in the system's cache, or a disk that serves as many reads. No run was made with less memory than the images take.

**160 million names** ran on eight cores of a quiet machine, with the files cached. The records had 14 bytes of data, so pages and images came to 33 GiB. A first try with 130 bytes had not finished filling the directory after 340 s, and was stopped.

| | |
|---|---|
| Start | 16.1, 15.7 and 15.5 s, **which misses the goal of 15** |
| Memory | 2.82 GB at the peak, of which 2.24 live |
| The leaf of a name that is taken; of a free one; a record and its path | 1.6 µs; 0.33 to 0.37; 11.8 to 13.5 |
| 80,000 new names each second for 30 s, once | 298 ms at the median and 347 at worst; 3.01 GB; lookups' p99 0.02 ms, and 20 ms at worst |

Thirty seeds of the simulator took 16.2, 15.6 and 14.4 s of processor time, against 15.1, 15.7 and 14.4 before.

## Outlines

Both goals for a start were still missed, narrowly. At 40 million names it took 25 s of processor time: 15.8 to hash the buckets, 2.2 to read them, 1.4 to index the images, 2.6 to read the later pages and 2.5 to load their entries. The pages' headers, which we had suspected, took under 0.1.

| Tried | Result |
|---|---|
| Pad each hash's input by hand, and take the digest from the library's state | 90 ns for a hash, against 131. In place, 15.8 s became 13.6. That was too little to depend on the form of that state, so it was dropped |
| Queue the later entries, and load each part's in one run | 2.5 s became 1.9 with runs of 2,048, and about 1.3 with runs of 8,192. Kept |
| No digest for a record that an image covers | 1.1 s became 0.6. Kept |
| Read the headers of pages under 8 KiB together | It changes nothing here, since these pages are full. A ledger that has grown slowly has a small page for each checkpoint. Kept, and counted by a test but not timed. Larger pages still take a call each |
| Put the buckets' hashes into each image | On paper the later entries touch half of the buckets. Not built |
| **Put them into a file of their own, the outline, which is written four times as often** | Kept. It has 4 bytes a name |
| Trust the entries because of a MAC | A mirror has no key outside its directory. Not built |

The root shows that an outline's hashes are true, but not that the image has the entries behind them. So until a part has been hashed in the background, every read hashes its bucket, and the filter is not asked. Nothing is believed sooner than before: the work has only moved behind the start. Only servers do this, and a rescue or an audit hashes everything first.

Old and new code took turns on one directory, three times each, with the files cached, after a rush of 14 s (40 million) or 30 s (160 million) that had aged the outlines.

| | Before | With outlines |
|---|---|---|
| Start at 40 million names, on six cores | 4.9, 5.0, 4.9 s | 3.5, 2.2, 2.2 s; once 1.5 with new outlines |
| Its memory at the peak | 0.90 to 0.91 GB | 0.91 to 0.93 GB |
| Hashing afterwards, on half the cores | | 6.0 to 7.4 s |
| Start at 160 million, on eight cores of a quiet machine | 17.6, 17.6, 16.0 s | 7.7, 7.5, 7.0 s |
| Its memory at the peak | 2.90 GB | 2.92 to 2.94 GB |
| Hashing afterwards | | 22 to 23 s |
| The leaf of a name meanwhile | 1.4 to 3.0 µs | **7.5 to 11 µs** |
| Start with one image lost, at 40 million, once | 11.1 s | 8.8 s |

**The price.** A ledger that starts into 80,000 names a second took 1.2 s for its first checkpoint, and twelve of them to get down to 0.35 s, which is the old code's median. It wrote 974 bytes for a name against 892, and held 1.10 GB against 1.06.
In the first version the background hashing took the writer's lock. A rush then left it no time, and every checkpoint took a second. It shares the tree with the preparing of checkpoints instead.

## Rot

One bad bit in an image made its reader, which may be the operator's loop, wait for about 13 s while all pages were read.

| Option | |
|---|---|
| Rebuild only the one part | Its names are spread over all the pages, so it still reads 10 GB. That is the lost image's row above |
| Fetch the bucket from a peer | It needs a message, and a peer at the same checkpoint |
| **A parity in memory** | Chosen. Each image has 64 groups of blocks, and the exclusive or of each. That is 10 MB at any size, and mends 40 KB in a row by reading a sixty-fourth of one image for each block. No page is read, so a damaged page does not matter either |

Worse damage still waits for the pages. If one of those is damaged too and no peer has it, `Newest` has no safe answer, and it used to panic. An error for its twenty callers would have let one slip call a name free, and a recovered panic would have had to be caught in every goroutine.
So the caller is never answered, and the server returns the error without waiting for it.

## What went wrong on the way

- Parts took turns by the age of their images alone. Among equals the same ones were chosen for ever, and a test hung.
- Each image kept its file open for long reads. A server keeps only 1,024 descriptors from its clients, so a mob could have stopped a mirror of four shards. A file is mapped twice instead, with and without reading ahead, and closed.
- A rescue opens strangers' ledgers through a view in memory, which is not safe for concurrent writes. It says that it has no room.
- While a lost image was made again, seven sound ones were written again beside it, under an older mark than their entries. Only parts that are behind are written.
- An empty tree takes 64 KB, and each ledger made two. That and the rest of `Open` were 2% of the simulator's time. Ledgers share their first one.
- The first guess was to index a catch-up into the live tree. That would have turned readers away for the whole download, and let pages of a false target into it. It goes into a second tree.
