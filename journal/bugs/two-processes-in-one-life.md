# A new directory took up the life of a spare with the same key

**It is fixed.** It came with protocol 5's lives, and was never released.

**How it showed.** One key ran twice: in a directory that had been prepared and never used, and in a spare that had rejoined. Both then signed in one life, so an honest operator could contradict itself.

**The cause.** A new directory is proven with no Rejoin while its peers are at the outset. It took its seat's life and nonce from the log, although the spare had asked for them.

**The fix.** That short way holds only while the seat is in its first life of the epoch. Otherwise the directory asks to rejoin, as any other does.

**The test.** Seed 34 of `TestKeysThatRunTwiceBesideAllTheLiarsHarmNoWrite`.
