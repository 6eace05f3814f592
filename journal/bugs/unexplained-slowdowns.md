# Three figures are worse than at 95d457b7, and nobody knows why

**It is open**, and has not been reproduced since. Nothing is lost, and no answer is wrong.

**Found by** [the benchmarks of 344c211f](../final-figures.md).

**How it shows.** On a full link 47% of lookups are refused, where 30% were. With world-wide delays 10,000 lookups take 1.2 s, where they took 0.5. Claims recover from a siege in 2.0 s, where they took 1.1.

**The test.** None. Each is a comparison of two builds on a quiet machine, and no cause is known that a quick test could show.
