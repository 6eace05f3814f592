# Nothing could be read in an outage that followed a change of key

**Found by** the review of d98578b, in its check of the promises on real processes.

**How it showed.** With four operators down, and a seat between its old key and its new one, every stale lookup was refused. Beside liars, their checkpoint 0 was the only answer that verified.

**The cause.** A reader refused a checkpoint with even one retired signer, and the old key had signed all that there were.

**The fix.** An answer with no statements may rest on a checkpoint of which five signers are still seated. One of those is honest. That holds in Go, JavaScript and Python, which has gained `lookup --stale`.
A server shows its checkpoint's record in place of a newer one whose own certificate has a retired signer.

**Tests.** `TestAStaleReadIsAnsweredBetweenAChangeOfKeyAndTheNextCheckpoint`, and the vectors whose names begin "no statements".

**The cost.** A certificate that is saved from such an answer is retired, so `ark verify` does not take it.

**Tried against it.** The vectors try four seated signers, a bad signature, statements beside such a checkpoint, and a rescue since. The rule is not for a record's own certificate: one honest early endorser, four liars and four retired keys could then show a rival that never won.

**A second reader** traced such an answer into saved lookups, certificates, renewals and the page, and compared the three verifiers, by reading. It passes for fresh in none. A gateway that has only such an answer can reply to a repeated update with its retired certificate: the record is the true one, but the caller's verifier refuses the proof.

**That fix had a bug.** The honest signer may have been misled, so the exception now [lasts only as long as the handover](laggards-ledger.md).

**What is left.** If the outage comes before the old key's epoch has ended, the writes since the last checkpoint cannot be read until it is over.
