# A plan counts a survey from a halt that was called off

**It is no bug.** A model that read the documents raised it. This is an argument, and nothing was run.

Nine keys of each earlier roster must have halted, and the ninth may be of a party that does not sign, so that no halt code covers its survey.

But five honest parties each make the plan themselves, and take each survey from its author. An author that hands out an old survey while its operator runs is one of the four faulty parties, as it would be if it signed a new survey and ran on. An outgoing key counts among those four until its handover is over. Nine surveys still include five honest operators that have halted.

A time in the survey would not help. A liar chooses its own, and an honest survey of a shard that is still running may be hours older than the checkpoint that is kept.
