# Made-up hashes kept a mirror from showing updated names

**Found by** the review of d98578b, which reproduced it from a weakness that the project had already admitted.

**How it showed.** After one ask of an ordinary reader, lookups of names that had just been updated waited for the next checkpoint, and were refused if the log stood still.

**The cause.** Operators see only a prefix of each hash. A hash that shares the prefix of a name which is being written draws an exception whose certificate never comes, and 256 of those used up all that a mirror would fetch on one seat's word.

**Two cures that were taken back.** Names that the ledger lacks, as every made-up one does, first had an allowance of their own. A second reader then had a name that was just claimed refused after 3 s, so each source was given 4 places from a reserve. A mob of over 64 addresses used that up too.

**The fix.** Beside its statement, an operator sends the whole hashes of the names that its exceptions are for. A mirror asks for no certificate of any other hash with their prefixes. The list is not signed, so no verifier changes. A false one can only spare the mirror that liar's own exceptions.

**The tests.** `TestInventedHashesDoNotKeepAnUpdatedNameFromBeingRead`, and `TestInventedHashesDoNotKeepAClaimedNameFromBeingRead`, whose mob of 200 addresses beat the second cure.

**The cost.** Up to 32 bytes for each exception, from an operator to a mirror, in a new last field of the message.

**Tried against it.** Only by its author, and by reading. To use up the places now takes hundreds of real names whose certificates do not come, which is [a mob that owns names](../../docs/security.md#overload-and-floods).
