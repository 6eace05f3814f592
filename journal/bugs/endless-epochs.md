# Four liars could stop all writes by ending one epoch after another

**Found by** [the second attacker of the fixes](../attacks-on-the-fixes.md#the-second-on-progress).

**How it showed.** In the simulator, on a timely network with the default rules and no honest fault, a claim and an update had no outcome for 7 minutes.

**The cause.** An epoch's first leader is the last one's, and no report is waiting in a new epoch. So a lying leader left one honest seat's reports out, while the liars gave no receipts, and let the epoch end just before it would have been deposed. A liar had asked to rejoin at the start, which stopped early endorsements. The checkpoints of those epochs earned the next rejoins. The liars also kept each last block from one operator, so that only eight could complain until it had resumed.

**The fix.** An operator says `done` only once the log has taken every report that it heard in the first 1.2 s of its term. Those hold the receipts for all that the last epoch left. The time starts again while a peer is still in an earlier epoch, for 3 s at most, and such a peer fetches a later epoch's checkpoint at once. A new term's recaps do not wait on account of earlier terms, which had made each short epoch stand still for 2 s.

**The cost.** An epoch lasts for at least 1.2 s, and liars can make that 4.2 s. An operator that restarts so soon after an epoch has begun waits that much longer for its grant.

**What was tried against the fix.** Without the wait for a peer in an earlier epoch, the attack still held a claim up for 58 s on links of 120 ms. Since later fixes it [no longer does](../changed-tests.md#after-that-reading), and a test showed only that the wait was kept.

**Tried against it.** A second reader found two ways to [keep an operator out of every epoch](baited-out-of-every-epoch.md), and both are fixed. Against the early endorsements in a closing epoch, there were 161 random runs of the simulator, mostly of four seats, in which liars asked to rejoin about ten times a second amid rival updates. No early certificate was lost.

**In a rush.** In the simulator's landrush, four liars ended an epoch whenever the default rules let them, for 80 s. Each figure is the least and the most of eight stretches of 10 s, in one run.

| Claims saved a second | No epoch ends | Liars end epochs |
|---|--:|--:|
| All honest operators are well | 19,700 to 20,300 | 12,100 to 20,000 |
| One has half of its link | 9,800 to 10,900 | 5,000 to 8,800 |
| One has a tenth of its processor | 1,100 to 1,700 | 1,500 to 3,000 |

So it slows the registry and does not stop it. The p99 of the claims that were saved rose from 0.8, 3.5 and 8.0 s to 3.2, 9.6 and 16 s.

A third reader had liars ask for the end of every epoch, so that a distant operator's request to rejoin would always name one that was over. It was granted all the same. With that operator 150 ms to 1 s away, names could be read again after 2 to 10 s: `TestAttackByOutrunningARequestToRejoin`.

**What is left.** An update waits for the log at the very end of an epoch, so a liar that asks to rejoin makes it wait for bad leaders as a claim does. Liars who could keep an honest operator out of each epoch for more than 4.2 s could still end it empty. The two ways that are known have been closed.

**Since then** [a rejoin ends one seat's life](../lives.md) and no epoch, so liars cannot end epochs. `TestAttackByRejoiningToKeepTheLead` and `TestAttackByRejoiningInQuickSuccession` in the simulator make the same attacks by rejoins.
