# A rescue was planned from checkpoint 0, and said that it gave up nothing

**Found by** the review of d98578b, in its part on the runbook.

**How it showed.** All operators had lost their disks after a change of roster. The plan passed over a mirror's sound ledger without a word, and would have given up every name.

**The cause.** The plan did not read the changes of roster beside a ledger, and skipped any ledger that it could not use. It noticed a newer checkpoint only in a survey, and only if that verified.

**The fix.** The plan follows the changes beside every ledger. It then compares the checkpoint that it keeps with every one that it was shown: in a survey, a copy of a ledger, an owner's certificate or a change of roster.
It refuses if one could be newer, and lists the rest. It also refuses if fewer than five seated operators have a log. A flag overrides each refusal, and the plan then still lists what it passes over.

**Tests.** The script `mirror-rescue`, `TestAPlanGivesUpNoCheckpointThatItWasShownUnlessToldTo`, `TestAPlanListsTheCheckpointsThatItCannotBelieve` and `TestAPlanNeedsFiveLogsUnlessToldToGoOn`.

**The cost.** A liar can stop a plan by naming a roster that does not exist, until its survey is left out or the flag is given. The refusal names that survey.

**Tried against it.** The first cure only warned, and only of an unknown roster. A damaged copy, a copy whose signers had mostly been replaced, and an owner's proof of a newer checkpoint were all still passed over in silence.
A key that the rescue itself seats could also claim to have the fifth log.

**An independent attempt to break it** followed the guide on real processes, with three of four disks lost and a ledger from another party. The plan kept every name. It found that [a wrong `--ledger` blocked `apply`](apply-halts-again.md), and that `halt` did not say to publish `rosters`.

**What is left.** A checkpoint that no source shows cannot be missed.
