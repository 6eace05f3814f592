# A list of a key's names missed one that the key had just signed for

**It is fixed.**

**Found by** a model, from a rare failure of `list-by-key.txtar`.

**How it showed.** A key edited a name that it had been given. `ark list --key`, run at once, did not show that name at all.

**The cause.** A mirror keeps two lists for a key: the names that it has signed for, and those that it was only given. `NamesOf` read the first and then the second. A name that moved from the second to the first in between was in neither reply.

**The fix.** [`NamesOf`](../../client/internal/holdings/holdings.go) reads the signed names once more at the end, and asks the same mirrors each time. Reading the given names first would also do, but a stranger's junk could then use up the caller's time before any of the key's own names was found.

**The cost.** The signed list is fetched twice. Each name is still proven once.

**What is left.** `PageOfNames`, and so the HTTP API and the page, give one list at a time. Their caller can miss a name that moves between two of its requests, until it lists again.

**The test.** `TestANameThatMovesBetweenAMirrorsListsIsFound`.
