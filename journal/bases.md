# A newcomer votes from a base

**The problem.** A wiped operator fetched every version of every name before it voted. At 2,000 writes a second that is 18 TB, or two days, after one year, and all of it lay on the disk that votes need. A vote needs only each name's newest record, and where that record is.
[A long history](../docs/history.md) says what an administrator sees, and [the protocol](../docs/operator-protocol.md#bases) has the bytes.

## What a base is

| Option | |
|---|---|
| Serve the tree's parts on demand | No second copy. But each record is a random read, of a cheap disk once there is an archive, and peers at different checkpoints never have the same bytes to vouch for. Not built |
| The tree's entries alone, with records fetched when they are needed | A third of the bytes. But every update would wait for a round trip, so the newcomer would be a laggard and no voter. Not built |
| 256 files in the order of names, as first sketched | A newcomer could write its images directly. But to make them needs the tree as of one page, and a read by place needs the name. Not built |
| **The log without its replaced rows** | Chosen. A row is replaced if a later row's `back` leads to it, so a base follows from the pages alone, by reading in order. The tree is built from it as from pages, and no line of the tree had to know |

The base is stored as a second log, with pages and a Merkle root. So proofs, the download among liars, resuming after a kill and mending are the ledger's own code. Its last pages say where the old segments end and what their roots are. That is all that a log needs of them in order to go on.

All operators must cut at the same pages. Segment boundaries would have been simplest, but 4 GiB between them is far too coarse below 100 million names. The rule counts replaced bytes instead, so a landrush of claims makes no base at all.

## Places

Each row has the place of the version before, and the tree's root does not cover places. So a base with true records in false places passes every root, and its taker then makes a false page. The simulator's liars offer just that, and a test shows that it works on a ledger that takes it.

To write 0 in place of `back` needs an index with an entry for every version. To put places into the leaves changes four verifiers, and every root that is stored. Places are the same at every honest operator, so we rely on offers. No checkpoint and no verifier has changed.

## How many offers

Five equal offers show that a base is true. The harder question was the history: an operator that votes looks healthy, so the next disk gets wiped or the next seat changes hands. Only a holder of the whole history offers a base, so one count answers both.

**The first rule was eight, and it was wrong.** It let all the honest peers outvote four silent liars, and left four honest holders. With four seats that is one. In 3 of 600 seeds the simulator handed over three seats in a row. Two newcomers took bases, and the third found the history only at a liar and at retired keys, and never voted.
Nine leave five honest holders, who outlast four more faults. None of some 2,000 seeds then failed in that way. The price is that four liars who keep their offers back make a newcomer fetch everything, as it always did. Beside the newcomer, that is a fifth fault.

Liars have a second way to do that: show the newcomer checkpoint 1 before anybody else speaks. A ledger with a checkpoint takes no base, since its node may be folding on it. So a newcomer asks for offers before it fetches anything, and a checkpoint from before the cut does not move it.

## The history, and the archive

The first design was a second log that grows from page 0 until it meets the first. To copy **downwards**, a whole segment at a time, needs no second log: one number, the floor, says what is held, and the recent versions come first.
A segment that is there already is only checked. That one rule is seeding, resuming, and the return of a disk. A lost archive is a floor too, where mending would have taken a round trip for each page.

The fold takes `ErrNotReady` from a read for a name with no record. So a live record that a damaged base has lost must be `ErrCorrupt`, although a missing old version is not.

## Measurements

`BenchmarkReturn` in cmd/ark runs 13 real operators on a quiet AMD EPYC with 32 cores, over loopback, with their files cached, while 16 clients update names. The peers together serve 125 MB/s. One operator is killed, and later wiped. Records have 130 bytes of data. Each row has three runs.

| Names, and versions of each | Ledger | Restart | Its memory | Wiped, to a vote | Its memory | Fetched |
|---|--:|--:|--:|--:|--:|--:|
| 4 million, 1 | 1.0 GB | 0.99 to 1.07 s | 517 to 532 MB | 10.9 to 11.0 s | 604 to 621 MB | 1,024 MB |
| 4 million, 10.19: just after a cut | 11.8 GB | 0.88 to 0.92 s | 488 to 508 MB | 12.0 to 12.1 s | 605 to 627 MB | 1,143 MB |
| 4 million, 10.13: shortly before the next | 11.8 GB | 1.04 to 1.09 s | 655 to 667 MB | 14.3 to 14.4 s | 608 to 644 MB | 1,348 MB |
| 40 million, 1 | 10.3 GB | 3.5 to 4.5 s | 777 to 789 MB | 87.2 to 87.4 s | 940 to 946 MB | 10,375 MB |

The last two rows are from a later build, in which a rejoin ends [one life](lives.md). Ten versions cost at most 1.3 times what one does. Without a base the second and third rows would need 94 s for the link alone, and the last row needs 83.

A wiped operator's first 2 s go to making sure that its key runs nowhere else. The returning operator did not copy its history in these runs, for want of disk.
On six busy cores it used 3.6 µs of processor for each name, so the link is the limit wherever it has two cores to spare. To make the first base of 2.9 GB took 7 s of one core without pauses.

The first version started in 1.7 to 2.1 s with a million names of ten versions, against 0.6 s with one. Images lag by up to six million versions, and it replayed those. It now reads the base from wherever the oldest image ends: 1.0 to 1.2 s, on the same busy cores.

[base.json](../workloads/base.json) wipes one of 13 real operators beside three careless liars. In the run whose log we kept, two of them served false pages of the base. It voted after 8.5 s, and nothing was violated.

`TestAKillInAnyWorkOnTheHistoryLosesNothing` sends SIGKILL at twelve moments: in the first start on a ledger of one file and three segments, and while a base is made, fetched and adopted, a segment archived, and the history copied. Its log shows the half-written files. It found nothing, and nor did failing each step in memory.

## What is left

- **90 s at 40 million names on separate machines has not been shown.** The run of 128 s moved 10.6 GB at 95 MB/s, and a base saves nothing where each name has one version. zstd leaves 75% of the lab's pages, at 117 MB/s for a busy core. That would bring such a run to about 100 s, and let liars spend 0.4 of a core at every operator, so it was not built.
- **One version in 256 stays in a base**, and in the images, so that the walk back to an old version is short. At 2,000 writes a second that is up to 70 GB a year. Those no longer take memory. To be rid of them needs an index of versions beside the archive.
- **An operator with an old checkpoint** fetches all the pages since, and so does every mirror.
- **The first base** is due only after a count of all pages, so an operator that has none reads its ledger once more after each start, in the background.
- **A rescue** reads every page, as before.
- **[A very slow disk](bugs/slow-disk-stays-behind.md)** is not helped. Its trouble is the five syncs of each checkpoint, and not the download.
