# After one reboot, liars could keep a name from being read for some seconds

**It is fixed**, for a seat's first boot in a day. Lying leaders can still add their own time.

**Found by** the tester who checked a record against every promise, on real processes. It is also why `thieves.json` refuses between 6 and 33% from run to run, with the same seed.

**How it shows.** Four liars give no statement for some names, so a fresh lookup of those needs all nine honest operators. One of the nine is killed for 2 s. Under a light load, lookups that began in the next 2 to 4 s were refused.
Under the load and the attacks of `thieves.json`, on 8 busy cores, those names could not be read until 17 s after the restart. With no liars, or silent ones, no lookup was refused. That breaks P37. After repeated restarts a later tester saw a grant take 24 s with four operators down, and 56 s beside four liars, since rejoins were paced then. [They no longer are](../lives.md).

**The cause.** [A disk may be an old one](old-disks.md), so after every start an operator gives no statement until an epoch has ended. Liars can pulse as if they would end it, which costs 4 s, and can then lead badly.

**What was weighed.** An operator that gave statements at once would let one old disk, four liars and four laggards pass an old record off as fresh. That is the bug which this rule has fixed, and it is the worse one.
One that gave them as soon as it votes from its disk would still be silent for the first 4 s, and an old disk would then need no vote to do harm. Nothing but the log can show that a disk is current, and liars can slow the log. So neither was built.

**The test.** In the simulator, `TestARestartedOperatorVouchesWithinALookupsTimeBesideLiars` has links of 20 ms, and `TestARestartedOperatorVouchesWithinALookupsTimeOnLongLinks` of 120 ms.

**It has shrunk.** A process that is merely restarted [needs no rejoin](../restarts.md), and gives statements at once. This is now about a reboot, or a minute's absence.

An operator that helps to end the epoch also says `done` after 0.3 s, where it waited 1.2 to 4.2 s.

**What was tried, and undone.** With [a ration for each seat](one-liar-spends-the-rejoins.md) too, the victims' names were read again about 8 s after a boot with a prompt vouch, in one run on real processes. A tester had seen 24 s, and over 40.

**The fix.** A seat's first rejoin of a day [no longer waits](one-liar-spends-the-rejoins.md), and an operator that has been vouched for helps after 2 s, where it waited for 4. The cost is that a false vouch takes effect if the others need over 2 s to end the epoch.
In one run of the tester's case on real processes, no lookup was refused, and those of the 10 s after the restart had a p99 of 4.9 s.
