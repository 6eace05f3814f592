# An operator could come out of retirement, or stay in it while it was needed

**Found by** [the fourth attacker of the fixes](../attacks-on-the-fixes.md#the-fourth-on-both).

**How it showed.** In the simulator, in two ways. An outgoing operator retired while it was fetching a checkpoint of its last epoch, began a term from that, and was `live` for good. And a retired one heard at once that its seat had been given back and taken away again. It stayed retired, although the epoch in between could not end without it, since four liars had fallen silent.

**The cause.** Beginning a term did not ask whether the operator had retired. And only a seat in the newest roster ended a retirement.

**The fix.** A retired operator begins no term, and any roster that seats its key again ends the retirement.

**The tests.** `TestAnOperatorThatRetiresWhileItResumesStaysRetired` and `TestARetiredOperatorHelpsToEndAnEpochInWhichItWasSeatedAgain` in the simulator, each with a mutation.

**The cost.** Nothing.

**Tried against it.** An outgoing operator was the only honest one with its roster's last checkpoint when it retired, and then all restarted. It handed that checkpoint on: `TestARetiredOperatorHandsOnTheCheckpointThatOnlyItHas`.
One that a forgery had retired, and whose seat was then truly taken, did not help to end its last epoch. But it had lost its memory to the forgery, and so was a fifth fault.

In another script a retired operator was seated again, and was offered every checkpoint that there had been, oldest first, by liars who claimed to be level with it. It began no term, and vouched for nothing stale.
