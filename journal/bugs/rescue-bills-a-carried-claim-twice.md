# A claim that a rescue keeps is billed twice if its client had no answer and sends it again

**It is open.** A tester, a model, found it.

**How it shows.** A job of 2,000 rows that waited through a rescue was billed 44 to 256 claims too many.

**The cause.** The client seals the record again for the new roster, and a seat knows a repeat only by its envelope.

**What a fix needs.** The client could look the name up privately before it seals again. That has not been tried.

**The test.** `TestAClaimThatARescueHasKeptIsNotBilledAgain`, in internal/server/operator, is expected to fail.
