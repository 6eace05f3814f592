# Four liars and one full seat had every write shed

**Found by** [an earlier review](../review-of-the-road.md), by reading. The review of d98578b kept it as a lead.

**How it showed.** With four liars and one honest seat refusing, 30 tries of `Update` in 30 s all failed as overloaded, though eight seats had room.

**The cause.** A caller that will not wait is refused once five seats are full, and no further seat was dialled while they were.

**The fix.** After a write has been shed, the next one dials one more seat, up to nine.

**Tests.** `TestFourLiarsAndOneFullSeatDoNotShedEveryRetry`.

**The cost.** In an overload, a client that stays makes up to four more connections. One that gives up makes none.

**Tried against it.** A shorter bound on the rest that a seat may name would gain nothing, since a liar can refuse again.

**What is left.** The first try still fails, and says when to try again.
