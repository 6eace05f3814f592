# A bad sector in each ledger ended the registry

**Who found it** is not recorded.

**How it showed.** Each operator had lost a sector, each at another place, and all restarted. Every page had sound copies, but none was mended, and a rescue could not join the copies either.

**The cause.** A sector holds small pages along with their lengths and hashes. Without those a ledger cannot number its later pages, nor prove any page, and a page was taken only with a proof.

**The fix.** All files of pages are the same, byte for byte. When a turn of repair has brought nothing, the ledger [borrows](../../internal/store/ledger/borrow.go): it walks through its own file, and wherever it finds no page that matches its header,
takes the one at that position in a peer's file. It writes those only if all together give the root in its own certified checkpoint. So it needs one peer that is sound where it is not, and a liar can waste only time: 8 s, and one reading of the file.
A rescue does the same with its copies.

**Tests.** `TestBadSectorsInEachLedgerDoNotEndTheRegistry` runs real servers. `TestTwoLedgersThatHaveEachLostASectorMendEachOther`, `TestNothingIsBorrowedFromALiar` and `TestBorrowingMendsAnyDamageThatThePeerDoesNotShare`, which also crashes, run the ledger alone.

**The cost.** `GetPages` with a size of 0 is new, and makes the layout of the file a part of the protocol. No file changed.

**Tried against it.** A second reader had two ledgers mend each other, 300 times for each kind of damage: zeros, random bytes, a sector from elsewhere in the file, the first sector, and a file cut short. All came back byte for byte.
In 2,000 runs a peer that gave short, flipped or misplaced excerpts never had a false byte written. One kind was not mended, in 299 of 300 runs: when in *both* ledgers a whole page and its header had been overwritten, exactly, by another sound page.
Such a page matches its header, so it was not borrowed. [That is fixed](page-in-another-place.md). The fetcher's part was only read.

**What is left.** The gaps are filled from one peer at a time, and may come to 16 MiB. That is enough if any one ledger can be mended so, since that one can then prove its pages to the rest.
A damaged `ledger-checkpoint` at every operator [was another bug](checkpoint-in-every-ledger.md).
