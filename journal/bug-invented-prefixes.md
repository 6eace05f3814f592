# Made-up hashes kept a mirror from showing updated names

**How it showed.** After one ask of an ordinary reader, lookups of names that had just been updated waited for the next checkpoint, and were refused if the log stood still.

**The cause.** Operators see only a prefix of each hash. A hash that shares the prefix of a name which is being written draws an exception whose certificate never comes, and 256 of those used up all that a mirror would fetch on one seat's word.

**The fix.** Names that the ledger lacks, as every made-up one does, have an allowance of their own.

**Tests.** `TestInventedHashesDoNotKeepAnUpdatedNameFromBeingRead`.

**The cost.** A liar can cause twice as many vain requests as before.

**Tried against it.** By reading: to use up the other allowance takes hundreds of real names whose certificates do not come. One allowance for each prefix was weighed and dropped, since one address can make enough claims to get round it.

**A second reader** had a name that was just claimed refused after 3 s, at a mirror whose ledger stood still. Once a seat's allowance is used up, each source now still gets 4 places, from a reserve of 256: `TestInventedHashesDoNotKeepAClaimedNameFromBeingRead`. A liar can therefore cause three times the vain requests that it first could.

**What is left.** A mob of over 64 addresses can use up the reserve too, and such a lookup then waits for the next checkpoint. The vain watches also count against the mirror's share at the operators, so a mob that fills the operators' watches too might delay updated names as well; that was not run. No answer is wrong. The whole cure is to have the rest of the hash in each exception, which changes every verifier.
