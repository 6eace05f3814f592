# An upgrade that was called off stopped the registry at the next one

**How it showed.** Two testers of [the earlier fix](going-back.md) found one way each, on 13 real processes. No write was lost, but sound directories were taken for restored ones, and no operator was live.

- This build failed as it started, since its admin port was taken. d98578b then ran on those directories, and began five logs afresh.
- Six operators, three at a time, had started this build. They went back as the runbook says, with new directories.

**The cause.** In both, the keep's note `progress` went out of date under a build that knows no keep. In the first, the note was written before the file that bars that build. In the second, the note outlived its directory.

**The fix.** Whatever writes the note first writes the file that bars d98578b, so a halt and a move do too. The runbook's way back now deletes the note with the directory, and `ark operator check`, which is a step of every upgrade, fails if that was forgotten.

**The tests.** `TestADirectoryThatTheGuardKnowsIsRefusedByABuildWithoutGuards`, and `keep.txtar` in cmd/ark.

**The cost.** One more small file is synced at each start. A start that fails can close the way back. `check` also fails on a backup from before the upgrade, where it only said so.

**A simpler cure for the second way.** A directory that d98578b has begun afresh looks just like a backup from before the upgrade, so the keep accused both, and a person had to delete its note. Since [no disk is believed unless something speaks for it](../note-in-memory.md), neither needs accusing.
The keep now says nothing of a directory without a stamp, and the step and the failure of `check` are gone. Such a backup waits for nine others, where it used to be set aside.
