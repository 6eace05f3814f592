# `ark edit --job` said "Saved" for an editor script that had been rewritten

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A script rewrote its editor and ran the command again with the same word. It exited with 0, and the editor never ran.

**The cause.** The id covers only the editor's command. No hash can cover all that an editor reads.

**The fix.** When an earlier run has saved the request, a script's editor is run again on the version that this run followed. If it makes other data, nothing is written and the exit code is 3. Any earlier outcome is now shown as that.

**The cost.** A retry runs the editor once more. One whose output differs each time gets exit code 3, with the version that was saved.

**The test.** `TestAJobWhoseEditorHasBeenRewrittenIsNotToldSaved` in internal/cli/own.
