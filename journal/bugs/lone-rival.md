# One retired key could pin a reader to a rival of the newest change of roster

**Found by** [the sixth attack on safety](../attacks-on-the-fixes.md#the-sixth-on-safety), in the simulator.

**How it showed.** Four honest operators were cut off while the other nine replaced a key. With that key, the liars had those four certify another change of the same version. A reader that heard of that first never took the true one.
If the rival was the true change with a liar's signature in it, the reader refused all honest answers. If it was a draft that had been signed and dropped, the reader took a stale answer for fresh, even after it had been shown the true change.

**The cause.** A single change yielded only to a longer branch, on the reasoning that the true chain is longer by the time that retired keys can certify a rival. With four laggards, one retired key is enough.
And [the scope](framed-on-a-forged-chain.md) covered the record's signatures, so two records of the very same change shared no signature of any operator.

**The fix.** The scope covers the change's content, and not its signatures. Two records of one change then come to the same.
Between two single changes that differ, a reader takes the one that retires a key which has certified the other, since a fifth lying key can come from nowhere else. If each does, it stops as at any fork. The rule is in Go, JavaScript and Python.

**The tests.** `TestAttackWithOneRetiredKeyAndALoneRival` in the simulator, and eleven vectors.

**The cost.** The scope has changed, so nothing that an earlier build of protocol version 3 has signed after a change of roster verifies. No such build was released.
Whoever has a replacement that was signed and dropped, and a quorum of the old roster, can stop a reader that has heard no further than that version and was not handed it.

**Tried against it.** The three verifiers agreed on 8,407 random lists of changes, in 543 of which a reader went over to another change of the same version. A tester also staged the attack on real processes. A reader that has heard the twin first keeps it until the next change, which does it no harm. But `ark roster show --out` then handed the twin out, and whoever trusted that file refused every later change.
The command now holds the change against the record that it has proven fresh, and refuses: `TestATwinOfTheNewestChangeIsNotHandedOut`.

**The four operators** [now choose in the same way](misled-laggards.md).
