# Updates were refused whenever a needed operator was slow for a moment

**Found by** [the short siege](bug-siege.md), which failed at 0f1c99e by one of the victims' 88 updates. In that run 19 of 1,800 updates were refused.

**The cause.** An update holds its room at a seat until nine operators have stored its bundle, and a seat has room for 0.6 s of its lane. Beside four silent liars, one slow operator holds up every seat's bundles, and clients then hedge to more seats.
So all were full within about two seconds, at any scale, and said "overloaded", though the lanes were mostly idle. A caller that will not wait then gives up.

**The fix.** An update that finds no room keeps its place, and waits. That was the rule already for one that had to be bundled again, so the exception has gone. It is refused only if the seat has no place, which bounds the line at 10 s of its lane.
Sources take turns at the room, and room that is freed goes to those that wait before any newcomer.

**The tests.** `TestAnUpdateThatWasTakenOnWaitsForRoom`, `TestAModestOwnerIsNextWhenAMobsUpdatesWaitForRoom` and `TestUpdatesThatWaitForRoomAreBoundedAndLeaveNothingBehind` in internal/core/desk.

**Tried against it.** In the first cure, turns went by the clock. [The fourteenth attack](attacks-on-the-fixes.md#the-fourteenth) had 1,000 addresses keep a line so long that an owner was not through in 60 s, in the rig of the desk.
Turns now count from the update that is next, and that owner was through in 4 to 7 s.

**The short siege, run again.** These are all the runs, on AMD EPYC machines. The first three of each ran alone on 32 cores, in turn. The others ran on 16 cores beside other work, with the first cure.

| Code | Result | Updates refused, of 1,800 | Their p99 in the attack, in s |
|---|---|---|---|
| Before, 6567bc0 | passed, five times | 0, 0, 1; 0, 10 | 4.6, 4.3, 5.4; 4.5, 7.1 |
| After, 51ec822 | passed five times, and **failed** once | 0, 0, 0; 0, 0, 0 | 5.2, 4.7, 5.1; 5.2, 6.5, 6.1 |

So the old code fails only now and then, and these few runs do not prove that the new one never does. The run that failed was beside other work. It had recovered from the attack in 4 s, and 10 s later stood still for about 1.5 s, which had 7 claims refused. We did not find out why.

**The long siege** ran alone on 32 cores, three times each, in turn.

| Code | Result | Updates refused, of 5,400 | Their p99 in the attack, in s |
|---|---|---|---|
| Before, 6567bc0 | passed, three times | 0, 1, 7 | 5.2, 3.9, 6.8 |
| After, 931e9e6 | passed twice, and **failed** once | 0, 0, 0 | 9.0, 6.2, 6.5 |

In the run that failed, every update completed, but from 10 s after the attack their p99 was 522 ms, against 340 ms before it. The cure may be to blame: a client suspects a seat that has held a write which a later seat bundled, for a minute or more, and so uses farther ones. We have not shown that.
The cure is kept, since a refused update breaks P37, and a slower one does not.

**The cost.** Under a siege the slowest updates take longer, as above. In a true overload of updates, they wait for up to 15 s where they were refused at once, and a crowd spreads to other seats only by hedging. The line is gone through every 20 ms. It has 5,000 updates at most under the default rules, and we have not measured that under wider ones.
