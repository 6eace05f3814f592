# After a power cut beside liars, claims are slow to resume

**It is open.** Nothing is lost, and no answer is wrong.

**Found by** [a check of the promises](../promises-under-load.md), which cut all power beside four determined liars, with world-wide delays and nearly full lanes. In one of two runs almost no claim was saved for 60 s.

**In the simulator**, at 20,000 claims a second beside liars who fill their lanes, almost none is saved for 5 s after the boots, and the rate is still below the load's 25 s later. 344c211f behaves alike for as long as it was run, which was 15 s, so [the windows](../windows.md) neither cause nor cure it.

**The cause is not proven.** In that run each operator retransmits to every peer three times in the first 8 s, and its link then has a queue of up to a second. The backlog drains slowly afterwards, since the liars' lanes leave little room beside the load.

**The test.** `TestRushResumesAfterAPowerCutBesideLiarsWhoFillTheirLanes` is expected to fail.
