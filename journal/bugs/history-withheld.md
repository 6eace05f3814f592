# Three mirrors kept a history unreadable

**Found by** the review of d98578b, in its part on reading.

**How it showed.** The nearest servers answered every lookup, and sent no earlier versions, or one at a time and slowly. `History` failed every time.

**The cause.** Pages were asked only of servers that were connected, and a reader whose lookups go well connects to no others.

**The fix.** [The rule for late reads](short-deadline.md): after half of its time, the rest of a walk goes to the panel, and takes the longest page.

**The tests.** [withheld_test.go](../../client/withheld_history_test.go), and `TestAHistoryInAHurryGetsPastRelaysThatWithholdIt`.

**The cost.** A walk that takes over 2.5 s fetches each further page from five operators. Since [history-on-a-slow-link](history-on-a-slow-link.md), that is so only if it has stalled for that long, or has used half of its caller's time.

**Tried against it.** The first cure waited 2.5 s whatever the deadline, and went through relays, which may be the ones that withhold. Both are mended.

**An independent attack.** A liar on the panel sent one version at once, and honest pages then had only half a second more. Where they took 1.2 s, 50 versions could not be read in 15 s. Only a whole page now ends the wait.
The test is `TestALiarOnThePanelCannotDragOutAHistory`.

**What is left.** Each call of `Versions` is a walk of its own, so liars can cost it 2.5 s a page.
