# A key that got its seat back spoke for what its stand-in had endorsed

**Found by** the review of d98578b, in its part on the safety of the core.

**How it showed.** A seat went to a stand-in and back. The first operator, still in its old epoch, vouched under the newest roster for a record that had been replaced. Besides, one that had seen itself retired stayed so until it was restarted.

**The cause.** A statement needed only that the key be in the newest roster. And nothing ever cleared the state `retired`.

**The fix.** Two changes make an operator's checkpoint [outdated](../../docs/operator-protocol.md#old-rosters), and it signs no statement on such a one. A key that is seated again is unproven, as after a start, and returns by itself.

**The tests.** `TestAttackWithAKeyThatIsSeatedAgain` and `TestAnOperatorReturnsWhenItsSeatIsGivenBack` in the simulator, with mutations. The random runs now give seats back too.

**The cost.** The returning operator ends one more epoch.

**Tried against it.** In 216 random runs of the simulator, mostly of four seats, with frequent changes of roster, 30 keys were seated again, and no stale record passed for fresh. A script in which the seat is given back and taken again [stalled the registry](retired-at-the-wrong-time.md), and that is fixed.
