# A typo in a change of rules stopped every operator for good

**Found by** the review of d98578b, in its part on writing.

**How it showed.** Nine keys signed `--unicode 15.0`. Every operator exited, and did so again at every start. Neither another change nor a rescue could put it right.

**The cause.** An operator whose tables were not the roster's stopped altogether, though the tables bear only on claims.

**The fix.** Such an operator now marks no envelope good and refuses claims, and does all else. So the next change repairs the slip. It stops only if its peers make a claim due. `ark` refuses a version that it lacks, and operators refuse [what can only be a slip](slips-in-a-roster.md) in any field.

**The tests.** `TestASlipInTheVersionOfUnicodeCanBeTakenBack` in the simulator, `TestAnOperatorWithOtherUnicodeTablesJudgesNoClaim`, `TestOperatorsOutliveARosterThatDemandsOtherUnicode`, and `TestAVersionOfUnicodeThatThisReleaseLacks…` for the command.

**The cost.** In a real change of Unicode the operators no longer exit by themselves when the epoch ends, and must be restarted.

**Tried against it.** A second reader made the slip while claims were under way, beside three liars who mark everything good. Six scripts then had a blackout, an old disk, an empty disk, a change of seat, a disk from during the slip, or nothing. No operator stopped, updates went on, and the next change put it right.

**What is left.** Five changes in a row that each give a seat to a well-formed key or address which nobody has still stop the registry, if they are sent past `ark`'s check. A rescue repairs that.
