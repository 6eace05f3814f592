# A rescue refused the survey of an outgoing operator

**Found by** the review of d98578b, in its part on storage and rescues.

**How it showed.** The disks were lost between a change of seat and the end of its epoch. The plan failed until the outgoing operator's survey was left out, and a write that only it held was then lost, unlisted.

**The cause.** Only the keys of the newest roster, and of the rescue's, could sign a survey. But an outgoing key votes until its epoch has ended.

**The fix.** The survey of any key that has been seated since the last rescue is heard, and so is its checkpoint. It counts neither among the nine, nor among the five logs, nor towards any rank.

**Tests.** `TestTheSurveyOfAnOutgoingOperatorIsHeard`, `TestAPlanDoesNotPassOverTheCheckpointOfAnOutgoingOperator` and `TestTheSurveyOfAKeyThatLeftSeveralChangesAgoIsHeard`.

**The cost.** A retired key can do with a survey what a liar can: add claims of free names, or contest a claim that few endorsed. The plan counts or lists those, and the parties choose which surveys to use.

**Tried against it.** The first cure heard only the key of the last change, but a shard that was stalled under d98578b can be several changes behind.

**An independent attempt to break it** looked, by reading, for a way in which a retired key's survey counts among the nine or the five, or raises a rank, and found none.
