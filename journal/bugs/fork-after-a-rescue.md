# The Go client kept to a forged branch that began just after a rescue

**How it showed.** A second reader of [grafted-rescue](grafted-rescue.md) gave a client a true rescue and two forged changes after it. Among honest servers the client went on taking answers as fresh, and never saw the fork.

**The cause.** The client gave a server's list to its verifier two changes at a time, and began a pair at every rescue. The true rival was then the second of a pair, so it seemed to stand alone, and the rest of the list was dropped.

**The fix.** The client gives the verifier the whole list, as the protocol says. The JavaScript client, Python and the mirrors already did.

**The test.** `TestARivalThatFollowsARescueIsWeighedToo`.

**The cost.** The changes that the client knows already are copied too, once for each list.

**Tried against it.** Every other caller of `Follow` was read for a list that is cut up. Those that give one change at a time read a ledger, or a plan for a rescue, which is refused if it has any rival.
