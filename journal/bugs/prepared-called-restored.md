# A directory that was prepared for a new key was called a restored copy

**Found by** a tester of the operator's tools, with 13 real processes.

**How it showed.** An operator stopped its old key, ran `init` for a new one on the same machine and with the same keep, and started the old key again, which must run until it has retired. After the handover the new key took its untouched directory
for a backup, and gave up its memory. With four operators down, the shard saved nothing until one of them was back.

**The cause.** The keep counts the starts of a shard, whatever the key, so the old key's start made the prepared directory look old. It must count so, because a new key may take over the old key's directory.

**The fix.** `init` notes in the keep, in the file `prepared`, which key it has prepared which empty directory for. Later starts do not accuse that one directory under that one key. The note goes as soon as the key starts, halts or moves with any directory.
The other signs apply as before, so a copy of the prepared directory is still recognised.

**Not chosen.** To excuse every key that has not run here would let a snapshot from before a halt pass. To have `init` refuse while the old key is seated would also refuse after a break-in,
when the old key was stopped at once and its keep has not heard of the change.

**Tests.** `TestAPreparedDirectoryOutlastsTheStartsOfAnotherKey` fails without it. Each condition of the excuse has a case in `TestPreparingADirectoryExcusesNoRestore` that fails if the condition is taken out.
The tester's case had stalled three times of three, and went on writing in the one run after the fix.

**The cost.** One more small file in the keep, which earlier builds ignore. If it is lost, the directory is called restored, as before.

**Left alone.** If the new key is *started* with the same keep before the old one has retired, the old key's directory counted as restored, until [a later fix](sound-disk-called-restored.md).
