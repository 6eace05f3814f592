# A resumed update said "Saved", and not that others had written since

**Found by** a tester of the documents, on real processes.

**How it showed.** `ark add shop www A 192.0.2.1` was killed between printing "Saved" and forgetting its record. Another home removed `www`. The same command, run again, printed "Saved: shop.ark version 2." and exited with 0, while the name had no `www`.

**The cause.** A killed command cannot be told from one that is being repeated, so the second run rightly reported the first one's outcome. But only a resumed claim went on to look at the name's present state.

**The fix.** A resumed update that is saved looks the name up too. If there is a later version, it says that other commands have written since. If the lookup fails, it says that it cannot tell.

**The test.** `TestARepeatedUpdateSaysIfOthersHaveWrittenSince`.

**The cost.** One lookup for each resumed update. If that gets no answer, the command waits for its `--timeout` before it says "Saved".

**What is left.** The command still exits with 0 and writes nothing, since its write is saved. A script that means to make the change anew gives a later `--from`.
