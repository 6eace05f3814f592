# One bad byte in each ledger ended the registry

**Found by** the review of d98578b, in its part on storage and rescues.

**How it showed.** Each operator had one bad byte, each in another page, and all restarted. Every page still had good copies, but all stayed `starting` for good.
A page that went bad while an operator served stopped that operator when it needed the record, and made a mirror refuse that name until it was restarted.

**The cause.** A start dropped every page from the first bad one on, and the checkpoint with them. A ledger with no checkpoint served no page, and fetched none until a peer announced a checkpoint.

**The fix.** Every server's file of pages is the same, byte for byte, so a peer's page fits exactly where the bad one is.

- The log keeps a list of its damaged pages. Any read adds to it, and `Fetcher.Repair` fetches what is on it. The old bytes are set aside, and the page is written in place.
- A damaged ledger still knows every page's hash, and checks those against its stored checkpoint. So it can prove its sound pages to peers, and can take a page from a peer whose checkpoint is older.
- A bad byte in a page's header would hide the later pages, or spoil every proof. The true length and hash are found again by hashing the rows, one more at a time, until the result resembles the stored hash.
- If whole headers are gone, the bytes beyond them stay in the file, and are found again once the gap is filled.
- Once the gaps are filled the ledger returns to its own checkpoint, and the node looks again for its state there.
- `Ledger.Record` waits for the repair, so the node never has to guess. A rescue joins the sound pages of several damaged copies.

**Tests.** `TestOneBadByteInEachLedgerDoesNotEndTheRegistry`, `TestAPageThatGoesBadWhileServingIsMendedWithoutARestart` and `TestAMirrorMendsAPageThatALookupFindsDamaged` run real servers.
`TestOneBadByteCostsOnePage` flips every byte of a ledger in turn, beside a peer that is damaged too.

**The cost.** No format changed. A start with damage reads the ledger twice. An operator's loop can stand still for up to 20 s while it waits for a page, where it used to exit.

**Tried against it.** Random runs of spoiled bytes across headers, a crash at every step of a repair, a bad link from one version to the one before, and a sector that fails every read and every partial write.

**An independent attempt to break it** made 3,000 random runs, half of them under the race detector, of eight lives each. They mixed bad bytes, blank sectors, truncation, a damaged checkpoint, failed writes and power cuts with `Repair`, `Reach`, `Fetch`, commits and readers, all at once.
Every ledger ended as the true one, byte for byte, and none served a false page. It also fixed [bad sectors in every ledger](sector-in-every-ledger.md).

**What is left.** Nothing looked for damage between starts, until [a later fix](rot-unseen.md).
