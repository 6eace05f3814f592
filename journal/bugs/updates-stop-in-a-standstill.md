# Updates stop once the log has stood still for about 24 s

**It is open.** Nothing is lost, and no answer is wrong. It is what remains of [updates-in-a-standstill](updates-in-a-standstill.md).

**Found by** a model that read the documents. Four lying leaders can stop the log for 27 to 50 s after a spell of trouble.

**The cause.** Whatever is undecided takes memory, so there are two bounds: 480 reports, and 3.6 s of a lane in updates that are marked first.

**What was tried, and undone.** The last 160 reports left 256 ms apart, in place of 64. A light load then outlasted a standstill of 50 s. But a liar's junk got receipts for longer too, and `TestFloodsLeaveMemoryBounded` failed with a heap of 212 MB that was still growing.

**What to try next.** Bound the bytes that each lane has under undecided receipts, and then slow the reports as above. The second bound needs marks on disk.

**The tests.** `TestFewUpdatesOutlastALongStandstill` and `TestManyUpdatesOutlastALongStandstill` in the simulator are expected to fail, one for each bound.
