# A seat that misses a claim's verdict can still bill a repeat, in two rare ways

**It is open.** A model found both by reading, as what was left of [absent-seat-bills-a-repeat](absent-seat-bills-a-repeat.md). Unit tests of the desk show them. Neither has been seen on real processes.

1. Two seats enter one claim. The second sees its own payment, but never the first one's bundle, and catches up past the verdict. It asks its peers only about payments that it has not seen, so it bills the claim too.
2. A claim loses while its seat is away, and comes again in a new envelope, as after a rescue. The seat never saw the record in the first envelope, and the ledger has only the winner, so it bills both.

**No cure has been tried.** Both are in the core. For the first, a paid tab whose verdicts were missed would have to wait for five peers' word, as one does whose payment was missed. For the second, peers would have to store and tell the record in each envelope that they open, which changes `Payments`.

**The tests** are in internal/core/desk, and are expected to fail: `TestASeatThatHasSeenNeitherTheFirstEntryNorTheVerdictDoesNotBill` and `TestAClaimThatLostWhileItsSeatWasAwayIsNotBilledAgainInANewEnvelope`.
