# A slow rename in the archive stopped an operator's checkpoints

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rename took 40 s at one of nine running operators, and the registry made no checkpoint meanwhile.

**The cause.** Renames, repairs and the first listing of the archive held the ledger's lock for writers. A lock over opening its files, and the closing of them, could hold up votes too. A failed repair there stopped the ledger.

**The fix.** That work now holds only the lock that keeps a rescue from cutting pages off, and the archive's open files have a shelf of their own. The test makes a checkpoint inside every touch of the archive.

Reading for this found a second fault: a page that was mended while its file was being moved came back damaged. Such a move is now begun again.

**What is left.** A start reads the archive, and so does whatever gives up pages that lie there. An orderly stop waits for work that has hung there, until a second signal.

**The test.** `TestNoWorkOnTheArchiveHoldsUpACheckpoint`, `TestAnArchiveThatTakesNoWritesDoesNotStopTheLedger`, `TestTheLastFileIsNeverInTheArchive` and `TestAPageThatIsMendedWhileItsFileIsMovedStaysMended` in internal/store/ledger.
