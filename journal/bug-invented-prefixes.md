# Made-up hashes kept a mirror from showing updated names

**How it showed.** After one ask of an ordinary reader, lookups of names that had just been updated waited for the next checkpoint, and were refused if the log stood still.

**The cause.** Operators see only a prefix of each hash. A hash that shares the prefix of a name which is being written draws an exception whose certificate never comes, and 256 of those used up all that a mirror would fetch on one seat's word.

**The fix.** Names that the ledger lacks, as every made-up one does, have an allowance of their own.

**Tests.** `TestInventedHashesDoNotKeepAnUpdatedNameFromBeingRead`.

**The cost.** A liar can cause twice as many vain requests as before.

**Tried against it.** By reading: to use up the other allowance takes hundreds of real names whose certificates do not come. One allowance for each prefix was weighed and dropped, since one address can make enough claims to get round it.

**What is left.** Made-up hashes can still make a lookup of a name that was just claimed wait for the next checkpoint. The vain watches also count against the mirror's share at the operators, so a mob that fills the operators' watches too might get the old effect; that was not run. No answer is wrong. The whole cure is to have the rest of the hash in each exception, which changes every verifier.
