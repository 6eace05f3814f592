# A complete list of a key's names lacked a saved transfer

**Found by** a model that read the project's own documents at 344c211f, and ran the case.

**How it showed.** After a standstill `ark list --key` said `"complete":true`, without a transfer that had been saved 5 s before it began.

**The cause.** The scan waited a fixed 2 s for the ledger. An update is certified ahead of the log, so it can be missing for as long as the log stands still.

**The fix.** The scan ends only after every shard has made a checkpoint since it began, and fails if one does not. A fresh answer may rest on an older checkpoint, so the feed also never goes back behind the newest that its reader has seen.

**The cost.** In an idle shard the wait is up to 5 s, in place of 2 s. In a busy one it is shorter than before.

**The test.** `TestAScanHasATransferThatWasSavedInAStandstillOrFails`.
