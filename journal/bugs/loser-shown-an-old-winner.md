# A lying seat could tell a claimant "lost" of a name that had just been released

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** Seats replayed the first owner's certificate within 30 s of her release. The Go client reported a loss, and left the free name alone.

**The cause.** It took a stranger's recent version 1 for the answer, to save a lookup.

**The fix.** A lookup follows every loss. During draws the loser is still given version 1, which states the lot, if that lookup shows the same owner. This is the Go client, and so the commands and EPP. The JavaScript client, and so the page, also looks the name up, and gives the lot only while version 1 is the newest.

**The cost.** A loser waits for the lookup, and its outcome is unknown while none is answered. [An earlier measurement](../the-clients-path.md) of that lookup gave losers a median of 725 ms, against 532 ms without. It has not been measured again.

**The test.** `TestAFirstOwnerOfAMomentAgoKeepsNobodyFromAReleasedName` in client. In js/test/owner.test.js, "a first owner of a moment ago does not hide that the name has been released" replaces the two tests of its shortcut.

**Since then** operators vouch for the record that each claim has lost to, so the Go client needs no lookup: `TestNoLookupFollowsAClaimWhetherItIsWonOrLost`. `TestTheProofOfAnEarlierLossKeepsNobodyFromAReleasedName` replays such a proof after a release.
