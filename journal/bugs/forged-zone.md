# A zone was made from a ledger that retired keys had forged

**Found by** the review of d98578b, in its third look at safety.

**How it showed.** A liar with a quorum of the first roster's keys was the first to answer. `ark zone` and the primary gave a name to a thief, although honest operators answered too, and the primary kept that ledger for good.

**The cause.** Each reply was judged by the rosters known when it came, and nothing was judged again.

**The fix.** A checkpoint is *credible* while five of its signers are still seated, and all that rests on one is judged by that after each change of roster.

- `fetch` in `internal/server/audit` starts over if the roster changes while it asks or downloads. It first has the ledger give up a checkpoint that is not credible. The pages stay, and are replaced only if a credible checkpoint contradicts them.
- `audit.EachShard` audits a shard again if a later shard's operators have brought the news.
- A primary serves an edition only while its checkpoints are credible. That also covers a rescue, which had code of its own.
- A DNS gateway uses no cached proof from before the newest roster.

**Tried against it.** The first cure stopped with "delete the copy", went on serving the forged zone until its next look, and never returned to an earlier shard. The gateway's cache kept a forged answer for as long as `--cache` said.

**The tests.** `retired_keys_test.go` and `shards_test.go` in `internal/server/audit`, `TestAPrimaryWithdrawsAZoneThatRetiredKeysHaveForged` and `TestAChangeOfRosterEmptiesTheCache`.

**The cost.** One more round of asking at each change of roster. A primary that has been away while five of its checkpoint's signers were replaced audits everything again.

**An independent attack.** By reading, it tried a change of roster at each step of a download and an audit, and a forgery that follows pages which were audited before. None is published once an honest operator has answered.

**A later attack** read for an edition that outlives its checkpoint, a change of roster in the middle of an audit, and a fork in the middle of a survey. It found nothing.

**What is left.** Whoever reaches no honest server is deceived until it does. Secondaries keep a forged zone until the primary has heard from 9 operators, and resolvers keep an answer for its TTL.
