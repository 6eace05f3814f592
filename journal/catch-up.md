# Catch-up: ranges of a log that never changes

## The problem

A wiped operator must fetch 200,000 names a second from peers 100 to 250 ms away, of whom 4 may lie, downloading at most
1.3 times the state. It must finish even if that takes thousands of checkpoints.

## Options

**Ranges of the tree of names** was the first design. We did not build it: peers would have to keep an old tree alive for
each one who is catching up, or the fetcher would have to repair what changed meanwhile; history would need a second
mechanism; and a server would read each record from another spot on its disk.

**Ranges of the log** is what we built. A checkpoint certifies the RFC 6962 root of all pages, and a range comes with the
roots of the subtrees to either side of it. A page is the same under every later checkpoint, so nothing fetched goes
stale, a crash loses only what was not synced (32 MiB at most), an old disk fetches only the end, and a mirror follows by the same
code. The price is that old versions cannot be skipped.

At first, pages were stored and only then indexed, which took about 35 s of a return with 40 million names. A catch-up that at least doubles the ledger
is now indexed as it comes, into a second [tree](images-of-the-tree.md), and its images let it resume after a kill. Readers keep the old checkpoint throughout.
A shorter one is still indexed afterwards, and turns readers away meanwhile if it has more than 64 MiB, of more than one checkpoint.

## Who is asked for what

- A range is up to 1 MiB. A peer starts with one at a time and earns up to four. Requests run 96 ranges ahead.
- A request is late after three times the median peer's reply time. Its range goes to
  another peer too, and the late one gets no more for a while.
- If no page has come for 1 s, the first missing range is asked of five peers at once, so that [liars cannot take turns](bugs/slow-servers-in-turn.md) to keep it.
- False or unrequested pages close the connection, and the peer is left alone for a minute.
- A refusal, an empty reply, or one that is shorter than it had to be, earns a rest that doubles, up to 2 s. An honest peer that is
  one checkpoint behind looks the same, so this is no accusation.

## Measurements

In simulated time (`TestLiarsCostLittle`), so scheduling alone: 600,000 names, 151 MB, a link of 1 Gbit/s, connections
not yet made, and the four *nearest* of 13 peers lying.

| the liars | seconds | downloaded / state |
|---|---|---|
| none | 1.69 | 1.05 |
| forge, omit, serve an old state, or send what was not asked | 1.86 | 1.02 to 1.03 |
| are silent, or take 1.8 s | 1.86 | 1.00 |
| refuse | 1.96 | 1.00 |
| send one true page at a time | 1.97 | 1.04 |
| serve well, then fall silent half way | 2.02 | 1.05 |
| none, on a link of 1 MB/s | 151 | 1.00 |

In real time (`BenchmarkReach`): 2M names into a real directory, indexed and synced, with 3 liars, over the same emulated
links and **without TLS**. Three runs gave 339,000 to 343,000 names/s and 1.01 times the state. The peers ran in the same
process, on 4 threads of a 32-vCPU Intel Xeon (model 207) that was shared with other work, at a load average near 80.

With indexing as the pages come, the same benchmark fetched 40 million names, or 10.2 GB, in 89.5 s on six cores of an AMD EPYC. The link alone needs 81.6 s.
It downloaded 1.001 times the state, and 4.5 s were left after the last page. That was one run.

**Live traffic** was measured with 13 real operators on those six cores together, with the delays of `wan.json` and the three liars of `catch-up.json`, at 2,500 lookups,
200 claims and 100 updates a second. One operator was wiped. With 2 million names it voted again after 15.0, 17.0 and 15.7 s. Nothing was refused, and no promise was broken.

| p99 in ms, three runs | Claims | Updates | Lookups |
|---|---|---|---|
| The 10 s before the kill | 963, 1,008, 1,032 | 537, 561, 565 | 395, 401, 408 |
| The first 10 s of its return | 1,155, 1,130, 1,229 | 618, 623, 672 | 453, 457, 475 |
| The next 10 s | **2,089, 1,573**, 1,475 | **1,475, 991, 926** | 367, 416, 406 |

The download stays within the goal of 1.5 times. **The rejoin does not**: writes that are sent in the two or three seconds before the operator votes again take up to a second longer.
The epoch ends then, and the operator also hashes its tree on the cores that all share. These runs do not tell those two causes apart. Three earlier runs with 2.4 million names stayed within 1.3 times, but their load ended before the rejoin.

To tell them apart, the same load ran with 50,000 names, where there is next to nothing to fetch or hash, and again with 2 million. Each size ran twice.

| p99 in ms, by the time of sending | Claims, 50,000 | Updates, 50,000 | Claims, 2 million | Updates, 2 million |
|---|---|---|---|---|
| The 10 s before the kill | 891, 992 | 481, 530 | 1,150, 885 | 672, 486 |
| The worst second of the download | | | 1,059, 991 | 665, 554 |
| The worst 10 s of the return | 1,352, 1,399 | **974, 1,046** | 1,566, 1,349 | **1,213, 1,014** |

**The cause is [the end of the epoch](cheap-epochs.md)**, since the small ledger pays nearly as much. For half a second updates go through the log, and take 710 ms where they took 370. Then for 0.7 s every write waits for the next epoch.
The final hashing on shared cores added about 0.2 s to the slowest claims in one run, and nothing in the other. Claims are at about 1.5 times, and updates at twice. To mend that, two epochs would have to overlap.

## What failed

The first version rested a late peer for four times its delay, and let every window grow. On the narrow link all peers
were late at first, so all were rested and the link stood idle: 222 s where 151 would do. Now a peer is passed over only while
it is slow *compared with the others*, and its window closes when replies take over 2 s. The time after which a silent
connection is closed was fixed at 30 s, in which 13 ranges sharing a very narrow link might never finish; now it starts at
5 s and doubles.
