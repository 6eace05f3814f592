# An operator that was led to a rival roster and back forgot its votes

**Found by** [the eighth attack](../attacks-on-the-fixes.md#the-eighth-on-the-newest-seams), in the simulator. The fix for [misled-laggards](misled-laggards.md) had opened it.

**How it showed.** An operator voted under a true change of rules, and was then cut off while two keys retired. Those keys, the liars and three laggards certified a replacement that had been dropped. The operator went over to that, and came back when it was shown the next true change.
It then entered its old epoch as if it had said nothing there, signed its first batch again, and was convicted. No answer was wrong.

**The cause.** An operator that left a roster for a rival kept no trace of it. But it cannot know that the one which it leaves is the forged one.

**The fix.** Every frame from then on notes the version, and the one scope under which it may speak there. After a second switch there is none. Only a later change can bring it back, so it waits for that roster's epoch, and keeps its memory.

A tester then pointed out that the rival is stored before that frame is. After a kill between the two, only the signature of its last batch told an operator that it had stood under another roster. It has no such batch if its term ended before its first frame.
So every frame now has the scope of its roster too. That gap was shown only in the signer, and not as a whole attack.

**The tests.** `TestAttackByLeadingAnOperatorToARivalAndBack` in the simulator, with a mutation, and `TestASwitchToARivalRosterIsNoticedAfterAKill` in internal/core/signer.

**The cost.** A frame is 67 bytes longer. An operator that is led through two false rivals before it hears the true change stays out until the next, which takes [a dropped replacement](dropped-replacement.md).
