# A busy seat's updates stop in a long standstill of the log

**It is open.** Nothing is lost, and no answer is wrong. It is what remains of [updates-in-a-standstill](updates-in-a-standstill.md).

**Found by** a model that read the documents. Four lying leaders can stop the log for 27 to 50 s after a spell of trouble.

**The cause.** Whatever is undecided takes memory, so there are two bounds: 480 reports, and 3.6 s of a lane in updates that are marked first.

**What was tried, and undone.** The last 160 reports left 256 ms apart, in place of 64. A light load then outlasted a standstill of 50 s. But a liar's junk got receipts for longer too, and `TestFloodsLeaveMemoryBounded` failed with a heap of 212 MB that was still growing.

**The first bound is cured.** The reports are slowed in that way, and meanwhile no lane is served more than it carries in 3.6 s. A light load outlasts a standstill of 50 s, and the test of memory passes. From the 14th second of a standstill, an update takes up to 0.2 s longer.

**What failed for the second.** With [four times the room for marks](../../experiments/progress/updates-stop-in-a-standstill.patch) its test passed, but junk held 186 MiB, where 168 are allowed.

**What to try next.** Charge a lane for updates that are marked first apart from its junk, or keep the marks on disk.

**The tests.** In the simulator, `TestFewUpdatesOutlastALongStandstill` passes, and `TestManyUpdatesOutlastALongStandstill` is expected to fail.
