# A page in another's place, in every ledger, was not mended

**How it showed.** A second reader attacked [borrowing](sector-in-every-ledger.md). In each of two ledgers a whole page and its header were overwritten by another sound page. Every page still had a sound copy, but neither ledger was mended. Nothing false was served.

**The cause.** Such a page matches its header. The ledger saw that its pages did not give the certified root, but not which of them was wrong. It had no gap, so neither a server nor a rescue even tried to borrow.

**The fix.** A ledger borrows whenever its pages do not give its root. Where its own file and the peer's have different pages that both match their headers, it goes on with both, and keeps the choice that gives the root.
It gives a peer up at more than 64 such choices, so a liar cannot make it try for long. A true ledger has no page twice, so at first it asks only about the pages that it repeats, and about its gaps. If that fails, it compares all the pages.

A header that names its page's number would have been simpler, but would have changed the format and done nothing for the ledgers that exist. No format has changed.

**The tests.** `TestTwoLedgersThatEachHaveAPageInAnotherPlaceMendEachOther` is the case that showed it, and `TestAPageInAnotherPlaceInEachLedgerDoesNotEndTheRegistry` the same with real servers.
`TestStrayPagesOfAnyLengthAreMended` copies, moves and swaps pages, and cuts the power. `TestAPageThatIsThereTwiceIsMendedFromTwoExcerpts` and `TestALiarWhoseEveryPageDiffersIsGivenUp` bound the work.

**The cost.** A try that fails reads the ledger's own file twice, and may draw on the peer's for all of its 8 s. It takes 8 bytes of memory for each page meanwhile.

**Tried against it.** On 13 real processes, a second reader wrote 4 KiB of each file of pages over another place in it, and damaged each checkpoint too. The registry was back in 4 s, and its audit was sound. The ledger was small, and those were sectors and not whole pages.

**What is left.** A stray page that is not in the file twice, or that is not as long as the true one, is found only by comparing the files up to its place and on to their end. [A peer gets more time for that in each round](misplaced-page-in-large-ledgers.md).
