# Memory grew by 140 bytes a name, where the guide planned on 20

**It is no leak.** The sizing guide had left out a fixed part, and now states it.

**Found by** [an hour's run](../final-runs.md), which ended at 3.3 million names. A model read its figures.

**The cause.** The tree of names keeps up to two million versions in memory before it writes any image. The hour was mostly spent in that stretch.

**What was measured.** Four operators of 344c211f, as separate processes, took 4,500 claims and 200 updates a second from Go clients for 42 minutes. This is one operator, in one run, on seven busy shared cores. The live heap is what the collector reported.

| Names, millions | 1.1 | 2.2 | 4.3 | 6.4 | 8.5 | 10.6 |
|---|--:|--:|--:|--:|--:|--:|
| Live heap, MiB | 162 | 272 | 345 | 408 | 455 | 480 |
| Anonymous memory, MiB | 458 | 570 | 653 | 808 | 792 | 818 |
| Mapped files, MiB | 29 | 42 | 205 | 367 | 524 | 682 |

From 4.3 to 10.6 million names the live heap grew by 22 bytes a name, and the mapped files by 79. The guide plans on 20 and 80. The fixed part is within the 2 GiB that `ark operator check` asks for at least.

The same hour's updates had doubled their p99. This run cannot judge that, since other work shared its cores.

**The test.** `TestWritingAndMemoryAreBounded` in internal/store/tree already bounds the versions that wait in memory.
