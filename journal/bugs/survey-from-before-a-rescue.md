# A second rescue brought back what the first had given up

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** An operator was away through one rescue, and gave its survey to the next. The plan carried over a claim that the first rescue had given up, and a lookup showed it again. If the name had been claimed anew since,
and few surveys showed that, the old claim tied with the new one, so that both were given up. An old endorsement also outranked a newer record that had only been marked good. No liar was needed.

**The cause.** An operator leaves out of its survey what it said before the last rescue, but only if it has heard of that rescue. The plan took the other surveys whole.
And one that had heard told the frames apart by their roster's version alone, which a rescue may have taken over from a change that it gave up.

**The fix.** The plan takes no record on the word of a survey that shows neither the last rescue nor a checkpoint from since. That operator still counts among those who have halted, and among the five logs, since it has forgotten nothing.
A survey tells the frames apart as verifiers tell signatures apart, by the epoch too.

**Tests.** `TestASecondRescueDoesNotBringBackWhatTheFirstGaveUp`, `TestAWordFromBeforeARescueIsNotHeard` and `TestASurveyLeavesOutWhatWasSaidUnderAChangeThatARescueGaveUp` guard it.
`TestAnOperatorThatHasLostItsRostersSinceARescueIsHeard` guards the other side. The tester's case carried the claim over before the fix, and did not after it, in one run each.

**The cost.** A write that the first rescue gave up gets no second chance, even if its slot is still free. Its owner can submit it again.

**Left alone.** With `--despite-newer-checkpoint`, the pages of a copy whose checkpoint cannot be read are salvaged, and nothing shows whether that copy is from before the last rescue. The plan names such a copy, and the guide has the parties give only copies from since. To pass over a copy whose pages differ from the kept ledger's would miss one of a shard that has had no write since, and could give up the saved writes of a recent copy that is damaged.
