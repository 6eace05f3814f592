# Operators and mirrors of a shard that is always written to gain 5 GB of memory a year

**It is open.**

**Found by** a model that read the documents.

**How it showed.** By reading, and then in the test.

**The cause.** The ledger keeps each page's offset, its hash and the tree above those in memory, and every checkpoint with a write begins a page.

**Why it is open.** No cure was built. Dropping the tree's lower levels saves less than half. The offsets and hashes would have to be read from the file, but repair relies on knowing them when the file is damaged, so they need a checked index of their own.

**The test.** `TestAPageTakesAlmostNoMemoryForGood` is marked.
