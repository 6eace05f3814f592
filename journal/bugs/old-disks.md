# An old disk voted and answered before it had caught up

**Found by** the review of d98578b, in its part on the safety of the core.

**How it showed.** Five operators were rolled back one after another, with no liar, and a reader took an old version for fresh. With three liars, two rollbacks gave two certificates for one slot.

**The cause.** An operator trusted its disk once eight peers had shown no batch that it lacked. Nothing then ended the epoch, so it stayed a liar without knowing, and such faults added up. Peers noted headers only from batches and pulses, and an operator that had outrun its forgotten batches no longer recognised them.

**The fix.** After every start an operator is *unproven* until an epoch grants a request that it has made in that run. It gives no statement before that, and votes only if the epoch cannot end without it.
It keeps its last headers, and stops on any that contradicts them, whether in a pulse, a report, a block or a certificate, and on evidence against itself in its epoch. A directory that `init` has prepared is believed only while eight peers are at the very start of that key's first epoch.
[A restored directory](five-old-disks.md) is recognised on the machine itself.

**The tests.** `TestAttackByRollingBackOneDiskAfterAnother`, `TestRollingBackFiveDisksInTurnGivesNoStaleAnswer`, `TestAnOperatorStopsOnAnyHeaderThatItHasForgotten` and `TestADirectoryThatIsPreparedAgainIsNotBelieved` in the simulator, with mutations. [The model of epochs](../../spec/README.md) has the rules too.

**The cost.** Every restart ends an epoch, and so does a newcomer that the others did not need at once. Liars who pulse and do not vote can stop the log for 4 s when a needed operator restarts. In the simulator fresh lookups are back within 5 s of each of three blackouts in a row. [After a fourth](interrupted-rejoin.md) they wait for about 20 s.
The workload `thieves`, which kills all nine honest operators beside four liars, had 5.1% of its lookups refused where it had 1.0%, in one run of each. The wait for the grant is the likely cause.

**What is left.** An operator that is needed for a quorum, on a perfect copy of an earlier machine. [No protocol can tell that from a restart](../impossible.md#a-restored-disk), so it has since been made to [wait for a person](five-snapshots.md).
