# After a draw, a claimant could be sent a certificate of retired keys

**It is fixed.** It cost only time, since a client refuses such a certificate.

**Found by** seed 3100003000 of the simulator, at 691265f4.

**The cause.** A seat spreads out the outcomes of the claims that another seat has bundled. It made each before that wait, and sent it without looking at the roster again.

**The fix.** The seat checks the certificate as it sends it. If a key has been replaced meanwhile, the claimant waits for a proof under the new roster's first checkpoint, as any other client does. That proof states no lot.

**The test.** `TestOutcomesThatWaitThroughAChangeOfKeyStillVerify` in the simulator.
