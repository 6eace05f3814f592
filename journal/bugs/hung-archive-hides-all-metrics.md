# A hung archive kept every scrape from being answered

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The operator voted, but `/metrics` never answered, so it looked down and its other alerts were blind.

**The cause.** Each scrape asked the archive's file system for its free room.

**The fix.** That is asked every five seconds in the background. `ark_operator_archive_silent_seconds` has the answer's age, for the alert `ArkArchiveHung`.

**The test.** `TestAScrapeDoesNotWaitForTheArchive` in internal/server/operator.
