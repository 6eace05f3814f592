# The page forgot an edit or a transfer with no outcome when its tab closed

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** After a restart the name was simply *Yours*, though a server could still have its transfer saved.

**The cause.** Only claims were stored.

**The fix.** Each change is noted before it leaves (js/page/sent.js). The list marks the name, and opening it shows the change and how to take it back. Once its version is decided, the page reads the verified history, and says whether the change was saved.

**The cost.** Others who use the browser can read the change until then.

**The test.** `TestATransferThatIsLeftIsNotSentAgainAndNotForgotten` in internal/gateway/web, which restarts Chromium.
