# After a failed read, an honest operator signed a false list of winners

**Found by** the review of d98578b, in its part on the safety of the core.

**How it showed.** One read of the ledger failed while a block was drawn. The operator stored a signed list of winners that differed from its peers'.

**The cause.** The fold noted the failure and went on as if the name had an owner, and the node wrote that turn's frame.

**The fix.** Nothing is written once any part has failed.

**The tests.** `TestAnOperatorThatCannotReadItsLedgerSignsNothingMore` in the simulator. A mutation takes the fix out, and must be caught.

**The cost.** Nothing.

**Tried against it.** A second reader made 200 random runs of the simulator, mostly of four seats, in which 69 bytes of ledger pages were flipped under running operators. Nobody was convicted, and the referee found nothing. How many of those bytes were read while a block was drawn was not counted.

In 400 more runs, 3,050 reads of the ledger were made to fail: in the checks of updates, in proofs for clients, in the opening of claims and in following the roster. The referee found nothing. None came while a block was drawn, so those runs pass without the fix too.
A client that was put into the script above was told that its claim was refused.

A later attacker spoilt the records that are read beside the core, for an update and for a claim of a released name, and let the operator's work go on after it had failed: `TestAttackOnReadsOfTheLedgerBesideTheCore`. Nothing gave.
