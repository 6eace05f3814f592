# What slows a vote under load

**The problem.** On separate machines, beside four determined liars, the slowest honest operator fell from 120 batches a second to about 40, and
claims took 15 to 29 s. Neither the simulated clock nor a scaled run showed it. The first has no processors, and in the second an operator has
all the fixed cost of voting and almost none of the work.

## Seeing it on one machine

Every operator does the whole registry's work, so four seats give each the real load at a third of the cores. `--pin` gives each honest one cores of its own.
Operators now time [each stage](../internal/core/world/stages.go) of a vote and of a bundle, and every report has the worst honest operator's.
