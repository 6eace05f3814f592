# One lying seat could try a whole dictionary on a sealed claim

**Found by** the review of d98578b, which reproduced it from a weakness that the project had already admitted.

**How it showed.** A seat ignored 300 writes. Half a minute later it sent a false outcome for each of 300 names, and learnt which was being claimed from where the client hung up.

**The cause.** The client verified only the outcomes that it awaited, and a seat stayed owed one outcome for each write that it had ignored.

**The fix.** Every outcome that is owed is verified, so a right guess and a wrong one are treated alike, and the first forgery ends the connection.

**The test.** `TestASeatCannotSaveUpGuessesAtASealedClaim`.

**The cost.** One more verification for an outcome that comes over a second after its write has ended.

**Tried against it,** by reading. An outcome goes unverified only if its slot has just had a certificate, and the name is then public. One under an unknown roster draws a request whatever its name.

**An independent attack.** By reading, it tried guesses under a retired roster, with a later version, and with the word `bundled`. The client does the same for a right one and a wrong one.

**What is left.** A seat can still tell a client's claims by their timing and their shard.
