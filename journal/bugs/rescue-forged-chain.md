# Retired keys could deceive a rescue's plan

**Who found it** is not recorded.

**How it showed.** In tests written for the rule that retired keys can do nothing, four ways were open, each beside an honest survey.

- The plan followed whichever chain of rosters it read first, and called the other false.
- It started from a forged ledger if the true checkpoint, of a later roster, was only in a survey and had a lower number.
- A path to a forged checkpoint counted as a certificate, so a thief's claim displaced a saved one, unlisted. These two need five signers that are still seated: four liars, and one operator that was deceived.
- An operator whose own ledger was forged could not apply the plan, even with a copy of the true one.

**The cause.** Sources were judged as they were read, and checkpoints were compared by their numbers.

**The fix.** `rescue.Learn` follows every source's changes before anything is judged, and fails if two chains could each be true. Checkpoints are compared by roster first, everywhere.
A path to a checkpoint that is no newer than the one kept is ignored, since the ledger has its record if it is true. `Apply` gives up a ledger that is past the checkpoint which the rescue keeps.

**Tests.** Those of `internal/server/rescue/retiredkeys_test.go`. `TestALedgerThatRetiredKeysForgedIsGivenUp` has the ledger's own rule: it gives up a checkpoint with retired signers once a later one contradicts it, by its number or its pages, across a rescue too.

**The cost.** Whoever has a quorum of retired offline keys can stop a plan until its sources are left out, or the true changes are handed out with the genesis file.

**Tried against it.** Forged chains that are longer or shorter and are read first or last, a single rival change, and an honest survey that has lost its changes but kept its checkpoint.

**What is left.** Nothing in two such chains shows which is true, so the plan cannot choose by itself.
