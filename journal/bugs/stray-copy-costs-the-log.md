# A copy beside the write-ahead log made an operator lose its memory

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** An administrator left `wal-….bak` in the data directory. The next start called the sound log damaged, set it aside, and rejoined.

**The cause.** The log took every file that began with `wal-` for its own, and one that was no segment for damage.

**The fix.** The log, its salvage and its removal go by whole names. [The same mistake elsewhere](stray-copy-is-deleted.md) is mended too.

**The cost.** A later release cannot bar this one by adding a file `wal-…`. It has to raise the version of the segments, as every release has done.

**The test.** `TestAnAdministratorsFilesAreNoPartOfTheLog` in internal/store/wal.
