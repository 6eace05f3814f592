# A write that followed one which a rescue gave up had an unknown outcome for ever

**Found** as a lead that earlier testing had left, and then reproduced.

**How it showed.** A command signed version 3, and had no outcome. A rescue gave up version 2. Each time the command was run again it exited with 7, and said to run it again.

**The cause.** [A pending record that follows nothing](pending-blocks-name.md) was dropped only by another command, since the missing version of a draft may yet be saved.

**The fix.** In a registry that has been rescued, the same command drops it too, says so, and exits with 3. It does not make the change anew, since the version that it was meant for is gone. The next run does.

**The test.** `TestARepeatedWriteEndsIfTheVersionBeforeItWasGivenUp` exits with 7 without the fix, for an edit and for a release.

**The cost.** One more lookup for a command that finishes its own earlier run, unless that is a first claim or a change of roster.

**What is left.** As with any write that a rescue gives up, the signatures stay good. If the very same version 2 is saved again, whoever has kept the dropped record can still have it saved.
