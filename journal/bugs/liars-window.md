# Liars can have a window to themselves

**It is open.**

**How it shows.** Four liars give honest bundles no receipts, so an honest claim needs all nine honest operators. One of those is paused, or cut off, from the bell until the first window has ended. The liars' own claims become due with their receipts, and win every name for which they were entered. Honest claims stay sealed, and come a window late.

Lying leaders can do the same with no help, by leaving one honest seat's reports out until they are deposed. In the simulator, with 20 ms between operators, four in a row kept honest claims out of a window of 5 checkpoints, and not out of one of 6 or of the default 12.

**The cause.** A window is counted in checkpoints so that a stall cannot shorten it. But five ticks end a checkpoint, and the liars can sign it, so the log can stand still for honest claims alone.

| Cure | Verdict |
|---|---|
| A tick waits until the reports that its operator has heard are decided | It stops only the leaders. A report that eight honest operators have heard could then hold up every checkpoint, and depose nobody |
| A checkpoint counts towards a window only if nine seats have ticked, and fewer than five lanes have a bundle that is stuck between five receipts and nine | The likeliest. Liars can make only four lanes look stuck, but could still shut out four honest ones. Not built |
| Longer windows | The outage must last as long as the window, which can be 60 checkpoints |

**The tests.** `TestAWindowWaitsForAnOperatorThatHonestClaimsNeed` is expected to fail. `TestAttackByCensoringThroughoutAWindow` passes.
