# Misdealt envelopes held up a draw

**It is fixed.** No release had it.

**How it showed.** An envelope whose shares do not fit together needed a round of proofs, and a window's were all found at its end. In the simulator 99,840 of them held the draw up for 3.7 s. Four liars can enter 123,000. A mob that takes every seat's public quota can enter 400,000, for which a scaled run took 15 s.

**The cause.** A slip has only the root of the commitments, so an operator cannot tell a misdealt envelope from a false share without asking. Proofs travel at `HelpBytes`, which is about 27,000 a second. Outside draws a fine slows a lane from its first misdealt envelope on. In a window it comes too late.

| Cure | Verdict |
|---|---|
| Take the fine from the allowance | The fold's state follows from the blocks alone, and never learns what an envelope held |
| Ask each peer for only some of the proofs, or let them travel faster | Liars can leave just five honest holders. Each must then send 12 peers 123,000 proofs, which is 220 MB, or 1.8 s of a whole gigabit link |
| Try every five of nine shares in place of proofs | That is 126 tries for each envelope, and settles nothing if fewer than nine shares come |
| **A priced bundle travels whole** | Chosen. Each share is checked against its commitment as it comes, so there is never a doubt, whether a claimant or a peer has cheated |

A whole envelope has 448 bytes more than a slip, so a claim costs the operators' links 5.4 kB more in all. That is paid only under a roster with an allowance, and while the window is open, where the proofs came all at once.
It could be saved once the draws are over. But operators learn of that at different moments, and would drop each other's bundles meanwhile, and an allowance holds the rate down anyway.

**The tests.** `TestMisdealtEnvelopesDoNotHoldUpADraw`, `TestAttackByCuttingAPricedBundle` and `TestAttackOnUpdatesWithAWindowOfMisdealtEnvelopes`.
