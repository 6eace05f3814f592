# A liar that signed twice with one nonce made a rescue drop a certified write

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** One liar and eight honest operators certified an update while the log stood still. A fifth disk was lost. Seven honest signers had their disks, the plan said that it gave up nothing, and the update was gone.

**The cause.** The signer stores each part of a proof once, and named a report by the first half of its signature. That is the nonce's point, which the signer chooses. The liar's second report passed for its first, so every honest proof had eight reports.

**The fix.** A report is named by the hash of its batch's whole header, and its place in that batch. No other name in the operator comes from a signature. The simulator's adversary now signs everything with one nonce, and the referee rescues from every honest disk at the end of each storm, and no longer only now and then. At the end of the calm that would prove nothing, since the ledger then has every write.

**The cost.** One SHA-256 of about 130 bytes for each report in a proof. A log that 344c211f has already thinned stays so until the next checkpoint.

**The test.** `TestAttackOnAProofByRepeatingANonce`, in internal/lab/sim, and the mutation "naming a report by its nonce".
