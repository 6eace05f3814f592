# Operators and mirrors of a shard that was always written to gained 5 GB of memory a year

**It is fixed.** The [tables of segments](../segments.md) have since replaced the nameless files of the fix below, on every system.

**Found by** a model that read the documents.

**The cause.** The ledger kept each page's offset, its hash and the tree above those on the heap, and every checkpoint with a write begins a page.

**The fix.** A list of those that passes 64 KiB moves to a nameless file in the data directory, which is mapped into memory. The system can take that memory back. The lists are built at each start as before, so no format changes, and repair still knows the hash of a page whose header is damaged.
To read the hashes from the ledger's own file would have lost that, and to drop the tree's lower levels saves less than half.

**The costs.** By arithmetic, the files take 6 to 9 GB of disk for each such year, and are written again at each start. A bad sector in one [ends the process](rotten-page-hash-convicts.md), and the next start has new ones. A list stays on the heap if it would take over a tenth of the disk's free room, or if the file system has no `O_TMPFILE`.

**The test.** `TestAPageTakesAlmostNoMemoryForGood`.
