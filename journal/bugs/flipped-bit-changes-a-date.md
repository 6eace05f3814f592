# One flipped bit in a ledger gave names a false date

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** RDAP dated a new name 99 days back, and no repair began.

**The cause.** `DatedHistory` read a page's stamp without the page's hash.

**The fix.** It checks the whole page, which costs the hashing of up to 256 KiB for each version. The times of 4,096 large pages are cached.

**The test.** `TestADamagedStampGivesNoTime`.

**Since then** a reader checks each date against its page: `TestALyingMirrorsDateIsRefused` in client.
