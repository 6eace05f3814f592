# A date for each version

**The problem.** A checkpoint states [the agreed time](agreed-time.md), but a server keeps only its newest checkpoint. A second later nobody could say when a version had been certified, and still less prove it.

The options were weighed on paper.

| Where the time goes | |
|---|---|
| Nowhere: keep every checkpoint | A second log to fetch and mend, of 50 million entries a year, and a proof would follow their chain or rest on retired keys |
| In each row | Six bytes for every version, and two layouts of a row with nothing to tell them apart |
| In a checkpoint's first page only | A reader of one page could not tell a later page of a dated checkpoint from one that has no date |
| **At the start of every page** | Chosen. Seven bytes a page, and one page with its usual proof dates all its records under any later checkpoint |

The stamp has the form of a row with an empty record. No stored page can begin so, so old pages keep their bytes and need no migration. The code that finds the end of a page whose header is damaged, by stepping from row to row, needed no change.

**The cost.** Only the hash of the whole page covers the stamp. So a proof takes up to 256 KiB.

**Who checks.** At first no client did, and a date was one server's word. Now a server only says which page to fetch. The reader takes a fresh checkpoint, whose tree says which versions must have a page, so a server can neither change a date nor withhold one.
RDAP and EPP fetch two pages, and follow the hash links between them, since a server could otherwise pass an earlier owner's claim off as this one's. To ask five operators would take fewer bytes, but would put every reader's dates on the operators' links, and fail a reader who can reach only mirrors.

One scripted attack worked a checkpoint out for itself, and had to learn the time too. The simulator's referee compares the pages' time with the checkpoint's in every run.
