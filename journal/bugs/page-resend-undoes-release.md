# The page's "Send it again" undid a release

**Found by** a tester of the fix for [slow-claim](slow-claim.md), in Chromium, three times in three.

**How it showed.** A claim was saved, but its reply was lost. The owner released the name from another machine. *Send it again* then claimed it once more, as version 3. Also, a claim that had been overtaken by a release or a transfer left the name on the list, with its editor open.

**The cause.** The page remembered only the name. It signed a new record, to which its own version 1 looked like somebody's old claim.

**The fix.** The page stores each record of a claim before it leaves, and gives those to the next try. For that the library's `claim` has the options `beforeSend` and `earlier`. The outcome of an overtaken claim now has the name's newest record, and the page goes by that.

**The test.** `TestAClaimThatThePageSendsAgainDoesNotUndoARelease`.

**The cost.** The browser's storage holds the signed claim until its outcome is known. *Forget* drops it, and a claim after that is a new one. So is one from a browser that blocks storage, once the page has been closed.

**Tried against it.** A tester of the fix found that the library's `reclaim` took `earlier` and did not look for those records in the name's history. Repeated after a lost reply, it undid a release, or threw a `LostError` for a claim that was saved. It now looks for them first, as `claim` does. It passes over a version 1 of keys that always sign alike, since it is the way on from that record. The tests are "a reclaim that is repeated after a release" and its variants, in `js/test/owner.test.js`.
