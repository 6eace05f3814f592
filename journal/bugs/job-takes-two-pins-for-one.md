# `ark pin --job` said "Saved" and left the old key in force

**Found by** a tester, a model, before the release that has `--job`.

**How it showed.** A script changed a server's key by the manual's steps, with one word for the whole script:

    ark pin gazette next.crt --next --job rotate    # Saved: version 3
    ark pin gazette next.crt --job rotate           # Saved: version 3, and the old key is still pinned

The same happened with another `--host` or `--port`, with a new certificate in the same file, and with two runs of `ark edit` whose `$EDITOR` differed.

**The cause.** A request's id is the hash of the word and of what is asked. That covered the command's arguments, its owner and its zone file. `ark pin` is the one command whose change also depends on flags and on a file that is no zone, and a script's `ark edit` has its change in the editor's words. So the second run found the first one's id, and reported that outcome.

**The fix.** `change.given` now has the pins, the hosts, the port and `--next`, or the editor's words.

**Not chosen.** Hashing every flag would make a retry with another `--timeout` or `--key` a new request, which is the worse mistake for a transfer.

**What was left.** An editor that is a script counts by its name, and not by its contents. See [changed-editor-told-saved](changed-editor-told-saved.md).

**Test.** `TestAJobTellsApartChangesWithTheSameArguments`.
