# A seat that misses a claim's verdict can still bill a repeat, as when a sponsor's seats are killed in draws

A model found both by reading, as what was left of [absent-seat-bills-a-repeat](absent-seat-bills-a-repeat.md). Unit tests of the desk showed them.

1. Two seats enter one claim. The second sees its own payment, but never the first one's bundle, and catches up past the verdict. It asks its peers only about payments that it has not seen, so it bills the claim too.
2. A claim loses while its seat is away, and comes again in a new envelope, as after a rescue. The seat never saw the record in the first envelope, and the ledger has only the winner, so it bills both.

**On real processes** (`draw-bills-at-two-seats`), a tester, a model, had a sponsor claim 20 names a second through two seats, in windows of 6 checkpoints, and killed one of the two seats 12 times.
Four runs of about 800 claims billed 3, 5, 0 and 27 too many. With no kills, or with one seat, the bill was exact. In a build with logging, 124 of 126 double bills were of a seat that had missed the verdict, which is probably the first way.

**What was tried.** With [a patch](../../experiments/recovery/ask-after-missed-verdicts.patch), a paid tab whose verdicts were missed waits until five peers agree on its repeats, as one does whose payment was missed.
Five runs of that load billed 0, 3, 0, 10 and 0 too many, so it is no cure, and what it leaves was not traced. It also delays such bills, which fails two tests of the desk.
For the second way, peers would have to store and tell the record in each envelope that they open, which changes `Payments`. That was not tried.

**The cure.** No seat bills from its own memory any more: [the fold counts the names that are won](../certified-bills.md). `TestBillsAreExactBesideKillsAndLostDisks`, in the simulator, has this load.
