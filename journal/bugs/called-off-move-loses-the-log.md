# Calling off a move within a machine cost the operator its log

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** After `move in` at the new place, even an empty one, `move in` at the untouched original called that a restored copy.

**The cause.** `move in` began a new run in the keep, which looked like a start.

**The fix.** `move in` goes on with the run of `move out`, so only a start makes the original old. It refuses an empty directory unless the key has been moved out, and warns then: a disk may be lost in a move.

**The test.** `TestAMoveWithinAMachineCanBeCalledOffUntilTheNewPlaceStarts`.
