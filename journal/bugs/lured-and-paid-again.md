# A liar could make several seats pay for one claim

**It is fixed.** No release had it.

**How it showed.** In a draw a client hands its claim to five seats, 250 ms apart, and usually only the first pays. If that one lies, it can show its bundle to the other four alone. The bundle is never due, and costs the liar nothing. In the simulator three of the four then bundled the claim, and each paid. A sponsor of several seats was charged at each.

**The cause.** A desk relies only on the first bundle that has a write, or liars could take turns to put it off. It counted that wait from its own receipt, which is a moment that the liar chooses. So all the holders gave up on the liar together.

**The cure.** A holder also waits `BackupAfter` from when the client came, so the holders give up one after another. By its turn a later one has usually heard nine good bits for an earlier one's bundle, and waits `Patience` for that. A liar could already delay a claim by `BackupAfter`, by timing its bundle.

Two more ways to the same end showed on reading. The liar can pose as a client at all four at once, so a sponsor's arrival starts the wait again. And it can get there first with a spoilt copy, which makes the true envelope a twin, so a twin waits in the same way and is not bundled once its identity is entered.

**Not chosen:** relying once on each seat's bundle. Only one seat would ever pay, but four liars could then keep a claim waiting for 2.8 s, which is over a quarter of a window.

**What is left** is the race that honest seats have too. Where nine receipts take longer than 250 ms, the next holder's turn comes first, and it pays as well.

**The tests.** `TestALuredClaimIsPaidForOnce` and `TestAttackOnASponsorsBill`.
