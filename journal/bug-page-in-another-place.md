# A page in another's place, in every ledger, is not mended

**This bug is open.**

**How it showed.** A second reader attacked [borrowing](bug-sector-in-every-ledger.md). In each of two ledgers a whole page and its header were overwritten, exactly, by another sound page. Every page still had a sound copy, but neither ledger was mended.

**The cause.** Such a page matches its header. The ledger sees that its pages do not give the certified root, but not which of them is wrong. So it borrows nothing, and can prove nothing to a peer.

**What happens.** A ledger that is opened so has no checkpoint and gives no proofs, so nothing false is served. One sound peer is enough: catching up from it restores the file. It takes such damage in every ledger, and a stray write that begins and ends exactly with a page.

**The test.** `TestTwoLedgersThatEachHaveAPageInAnotherPlaceMendEachOther` is expected to fail. It runs the ledger alone.

**What is left.** No fix has been tried. Where two files differ and both pages match their headers, only the root can tell which is true, so a ledger would have to try the combinations, and a liar could offer any number of them.
