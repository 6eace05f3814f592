# Misdealt envelopes hold up a draw

**It is open.**

**How it shows.** An envelope whose shares do not fit together needs a round of proofs, and a window's are all found at its end. In the simulator 99,840 of them held the draw up for 3.7 s. Four liars can enter 123,000. A mob that takes every seat's public quota can enter 400,000, for which a scaled run took 15 s.
Updates were certified within a second meanwhile, since they need no fold. Whatever does need it waits, such as a release or a checkpoint.

**The cause.** Proofs travel at `HelpBytes`, which is about 27,000 a second. Outside draws a fine slows a lane from its first misdealt envelope on. In a window it comes too late.

| Cure | Verdict |
|---|---|
| Take the fine from the allowance | The fold's state follows from the blocks alone, and never learns what an envelope held |
| Ask each peer for only some of the proofs, since five shares are enough | Up to three times as quick, but less so beside silent liars. Not built |

**The tests.** `TestMisdealtEnvelopesDoNotHoldUpADraw` is expected to fail. `TestAttackOnUpdatesWithAWindowOfMisdealtEnvelopes` passes.
