# A rescue during a draw dropped the waiting claims and kept their price

**It is fixed.** A tester, a model, found it.

**How it showed.** 40 claims waited for a draw when five disks were lost. After the rescue the client sealed them again, and the sponsor was billed for 80. With a quota of 40 it got no name.

**The cause.** A restart has no waiting claims, but [the debts that it carries](rescue-refills-allowances.md) and the seat's books still had their price.

**The fix.** The carried debts leave out what waits. A claim for a draw still comes out of its quota when the seat pays, but is billed when its window ends, and a rescue before then gives the quota back. So a seat that was away from before a window's end until a rescue does not bill that window.

**The test.** `TestClaimsThatARescueDropsFromADrawArePaidForOnce`, in internal/server/operator.
