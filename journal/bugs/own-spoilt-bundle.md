# A seat relied on its own bundle of a spoilt copy

**It is fixed.** It came with [own shares](../own-share.md), and was never released.

**How it showed.** A liar that has been handed a claim spoils its wrapped shares, and submits the copy to an honest seat, which bundles it. The seat restarts with that bundle still under way, and the true envelope then comes. The seat did not bundle it, and the claimant had to go on to another seat. No write was lost.

**The cause.** The two have one identity. The desk told them apart by the item of whoever came first, and a new term has the bundle without that item. A seat's own bundle was relied on until it lapsed.

**The fix.** A bundle counts as the seat's own for a claim only if it has the client's very bytes. Otherwise it is waited for like a peer's.

**The test.** `TestASeatDoesNotRelyOnItsOwnBundleOfASpoiltCopy`.
