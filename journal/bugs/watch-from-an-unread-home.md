# `ark watch` passed over changes if its home could not be read

**It is fixed.**

**How it showed.** A name was claimed with `ark bulk`, and changed elsewhere. With `packed/files.db` damaged, `ark watch` said that it was watching, and did not report the change. With no names given, it warned and watched only the loose ones. [A suspended command](suspended-bulk-command.md) makes the same reads fail.

**The cause.** A note of the last version seen that could not be read counted as no note. That only makes `ark set` more careful, but it makes a watch start from the newest version.

**The fix.** The watch stops with the error.

**The test.** `TestWatchDoesNotStartFromAHomeThatCannotBeRead`.
