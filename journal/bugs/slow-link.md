# One slow link deposed honest leaders, and an overload was slow to clear

**Found by** the review of d98578b, in its part on progress.

**How it showed.** In the simulator's landrush, halving one honest operator's link beside four liars cost two changes of view. If the liars gave receipts and no votes, whole seconds passed with no claim. Five seconds after a pause or an overload, 9 to 16% of claims still had no answer.

**The cause.** Seats took in claims by what nine operators had received. Liars can give receipts, so nothing held the load to what the ninth operator that really votes could carry, and its votes waited behind the bundles.

**The fix.** Each seat has a [window](../admission.md) of claims that are not yet certified. It narrows when they take longer than `Patience`, and the seat refuses at once what does not fit. That replaces the rule of stopping behind a late bundle, and a first cure that went by receipts.
Liars keep to no window, so each operator holds its own receipts to a second one. `Behind` stays as a bound on memory.

| In the simulator | Changes of view | Afterwards: 99th percentile, and claims with no answer |
|---|--:|---|
| Half a link beside silent liars | 0 | 0.77 s, none |
| The same beside flatterers | 0 | 0.68 s, none |
| Twice the load for 8 s | 0 | 0.68 s, none |
| Five operators paused for 5 s | 1 | 1.46 s, none |

An aim of 1.5 s, or room for two windows' worth of waiting claims, left one or both of the last two rows at 2.3 to 2.7 s.

**The tests.** The tests `TestRush…` in the simulator, with mutations, and `TestNoClaimsFollowABundleThatTheRegistryIsSlowToFinish`.

**The cost.** A seat cannot tell a slow leader from a full link. Under a leader that held each block for 750 ms, 3,000 claims a second were saved of the 20,000 offered, and the rest were refused. A change of leader in a landrush now refuses claims too. A seat has at most 0.6 s of its lane uncertified, which is some 2,800 claims a second when a claim takes 0.85 s.

**What is left.** None of this has run on separate machines. When a link falls to a tenth at full load, in the simulator, no claim is saved and its queue does not drain. A count of that queue's bytes showed why: after the first seconds the peers sent next to nothing, and clients 5 to 20 MB/s, to a link of 3.
Simulated clients have no congestion control, and no seat can hold back what is sent to it, so that is [a full link](../../docs/security.md#overload-and-floods). With those clients kept away, the queue drained within 6 s, and about 2,000 claims a second were saved for a minute, though an honest leader fell every 2 or 3 s. That is `TestRushBesideALinkThatFallsToATenth`.
