# A paused command took its home back to an older roster

**How it showed.** A tester of the fixes found it on real processes, twice in two. `ark verify` was held up as it stored roster 2. Meanwhile `ark dns`, in the same home, stored roster 3 and answered under it.
The first command went on and replaced the file, and after a kill the gateway would have started from roster 2. A remembered fork could be erased in the same way.

**The cause.** A command read the file `rosters`, weighed its own news against it and replaced it, and nothing kept another from writing in between.

**The fix.** A command writes a file of a new name, `heard-X.rosters`, and then removes only the files that it had read, all of which the new one includes. A reader weighs every such file.
They were first given a directory of their own. Another tester showed that a gateway which ran as root then made one that locked the home's owner out.
A lock would have closed the race too, but a paused holder would then have kept a gateway from following a change for as long as it was paused.

**The test.** `TestAPausedCommandErasesNothingThatAnotherHasHeardOfTheRoster`.

**The cost.** The home has a new kind of file. `rosters` is still read and written, for earlier builds, so each change is stored twice and each command reads it twice. What an earlier build remembers can still go back in this way.

**Since then.** Two more faults of this kind have been fixed: [a gateway that ran as root](root-locks-owner-out.md) could still lock a home's owner out, and [the web page](tabs-roster-goes-back.md) had the same race.
