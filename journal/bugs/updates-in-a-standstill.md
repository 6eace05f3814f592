# Updates stopped 9 s after the log did

**Found by** the review of d98578b, in its part on progress.

**How it showed.** With no block getting through, an update that was sent 9.4 s later had no certificate. The documents promised updates whatever the leader does.

**The cause.** An operator may have 480 undecided reports, and made one every 16 ms however few updates there were.

**The fix.** Once claims get no more receipts, reports leave every 64 ms. Updates then last for about 23 s, and four bad leaders [stop the log for about 7](inherited-patience.md).

**The tests.** `TestUpdatesOutlastALogThatStandsStill` in the simulator.

**The cost.** Updates take up to 48 ms longer meanwhile.

**Tried against it.** A second reader repeated the test with links of 120 ms, with four liars sending junk updates, and with connections that break. Updates went on for the 20 s. They stop at once if the log stands still while an epoch that has run its course is closing, as after an operator's restart. A load that fills the lanes' room for marks of first was not tried.

**What is left.** There must be some bound, since whatever is undecided takes memory, and the documents now give it. A liar with the long patience that follows a spell of trouble can outlast it.
