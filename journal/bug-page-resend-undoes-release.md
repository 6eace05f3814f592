# The page's "Send it again" undid a release

**Found by** a tester of the fix for [slow-claim](bug-slow-claim.md), in Chromium, three times in three.

**How it showed.** A claim was saved, but its reply was lost. The owner released the name from another machine. *Send it again* then claimed it once more, as version 3. Also, a claim that had been overtaken by a release or a transfer left the name on the list, with its editor open.

**The cause.** The page remembered only the name. It signed a new record, to which its own version 1 looked like somebody's old claim.

**The fix.** The page stores each record of a claim before it leaves, and gives those to the next try. For that the library's `claim` has the options `beforeSend` and `earlier`. The outcome of an overtaken claim now has the name's newest record, and the page goes by that.

**The test.** `TestAClaimThatThePageSendsAgainDoesNotUndoARelease`.

**The cost.** The browser's storage holds the signed claim until its outcome is known. *Forget* drops it, and a claim after that is a new one. So is one from a browser that blocks storage, once the page has been closed.
