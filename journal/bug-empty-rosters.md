# One bad bit in a file of no rosters stopped an operator at every start

**Found by** a tester of the core, on real processes, six starts in six.

**How it showed.** The roster had never changed, and a liar had been convicted. One bit of an operator's `rosters` went bad. Every start then said that it had reached roster 2, and asked for changes that did not exist.

**The cause.** A damaged file of rosters was taken to show that there had been a change. But an operator also writes that file, with no change in it, whenever it stores evidence.

**The fix.** No such file is written any more, and a start removes an old one. The first cure had left it, and a tester showed that it could still be cut short.
If it is damaged before that start, and is exactly as long as an empty one, it counts as empty. One change takes kilobytes. The keep's note of the newest roster still counts, as before.

**The test.** `TestDamageToAFileWithNoChangesStopsNoOperator` in members.

**The cost.** Nothing.
