# An operator with a damaged archive could stop soon after a start

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Four real operators had archives, under a load of updates. One's archived files were cut short, and it was killed and started. In three runs of five it exited within a minute: "the record at offset … does not match its digest".

**The cause.** Live records were read from the base only once the background work had begun, a second after the start. An update in that second read the archive, and waited in vain for a page that stood behind a thousand others to be mended. The test of this promise had done that work first.

**The fix.** The ledger uses its base as it opens.

**The cost.** Such a start reads the base's guide, as a newcomer's does.

**What is left.** A lost file is mended one page at a time: about 120 a second on loopback, on a busy machine. An operator that had lost both its archive and its base took 110 s to vote, where a wiped one took 5.

**The test.** `TestVotesNeedNothingInTheArchiveFromTheStart` in internal/store/ledger.
