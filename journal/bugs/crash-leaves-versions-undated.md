# After a crash of all operators, the last versions had no date

**It is fixed.** No release had it.

**Found by** a tester, a model, who tried [the rule for dates](../dates-beside-liars.md).

**How it showed.** All 13 operators were killed just after some writes, and started 13 s later. Those versions had no date, so `ark prove` was refused for their whole time.

**The cause.** The first five to return end the checkpoint. The others were heard just before the crash, so the agreed time is the old one, and lags five clocks. The rule took that for liars' work, although the old time was right for those writes.

**The fix.** The time is compared with the clocks as they stood when the checkpoint's records became due. We did not put the checkpoint off until more clocks had come, since silent liars could then hold it up.

**What is left.** A write still gets no date if it becomes due after exactly five or six operators have returned, on old receipts of the others, and the checkpoint ends before a seventh is heard.

**The test.** `TestOnlyWhatBecomesDueWhileTheTimeLagsGoesWithoutADate`, in internal/core/executor.
