# `ark watch --exec` missed a theft if it was restarted before its first report was delivered

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A watch began with `--like`, `--heartbeat` and a command that failed, as a mail setup often does at first. A look-alike was claimed, and the watched name was changed. The command was mended and the watch restarted. It reported neither, though it promises to miss nothing. Once one report had been delivered, it missed nothing.

**The cause.** The place was first saved after a delivery, so the second run began from its own start.

**The fix.** Where the watch has begun is saved at once, for the feed and for each name.

**The test.** `TestAWatchThatHasNeverDeliveredAReportKeepsThePlaceWhereItBegan` in internal/cli/read.
