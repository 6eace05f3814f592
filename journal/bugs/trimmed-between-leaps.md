# A log that lost its end after two leaps passed for a whole memory

**Found by** seed 12002962 of the simulator.

**How it showed.** An operator whose epoch had ended resumed from two later checkpoints, and signed nothing. Its log was trimmed, and then lost its newest file. What was left said that it could go on in the old epoch, but lacked its lock there. The referee objected, and no promise was broken.
On a real machine the keep would have noticed the lost file.

**The cause.** The second leap deleted all before the first leap's frame, which had been written while the old epoch still stood. No batch had followed, so no peer could have faulted the shorter log.

**The fix.** The first leap beyond an epoch gives up nothing. So the oldest frame that is kept is always from after the end of that epoch.

**The test.** `TestALogThatIsTrimmedBetweenLeapsShowsFromItsFirstFrameThatTheEpochHasEnded` in the simulator, with a mutation. The seed passes too.

**The cost.** Such a log is trimmed one leap later.
