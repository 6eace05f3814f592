# One operator's checkpoint 0 made an empty zone, and a clean audit

**Found by** the review of d98578b, in its part on reading.

**How it showed.** `ark zone serve` on an empty disk reached one operator, which had lost its disk too. It published a zone with no names under a higher serial, which every secondary would take. `ark zone` and `ark audit` succeeded likewise.

**The cause.** All three were content with one operator's checkpoint.

**The fix.** A zone needs the answers of 9 operators of each shard, of whom one has signed the newest checkpoint. A primary needs them for its first edition only, and answers SERVFAIL until then. An audit needs 5, so that it can still be made in an outage, and 9 if none is beyond checkpoint 0.
The first cure covered only the primary. The rule is now in `audit.Follower` itself, so no caller can forget it.

**The tests.** `TestAPrimaryWithAnEmptyDiskCatchesUpBeforeItAnswers` and `TestNeitherAZoneNorAnAuditRestsOnTheEmptyDisksOfAFew`, which also tries more empty disks than there can be liars.

**The cost.** With fewer than 9 operators `ark zone` fails, and a primary that restarts serves nothing, so its secondaries keep the zone that they have. With fewer than 5 an audit of the running registry fails.

**An independent attack.** In an outage a liar showed the newest checkpoint and kept its pages, and the audit gave up after a minute. Audits and zones now fetch the five newest checkpoints that are shown, oldest first, and only the first must be served.
They never fall back on checkpoint 0, and `ark audit` says which checkpoint it has left out. The test is `TestALiarWhoWithholdsTheNewestPagesCannotStopAnAudit`.

**What is left.** Such liars still cost each audit, and each look of a primary, that minute. If only 5 operators answer an audit, and the honest one among them then serves nothing, the liars choose the checkpoint. The report names it, and the later one.
