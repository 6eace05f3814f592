# The registry stopped until a rescue if every large ledger had a page in another's place

**It is fixed.** A model that read the documents found it.

**How it showed.** By reading [the earlier fix](page-in-another-place.md).

**The cause.** Such a page is found by comparing two whole files, and a peer had 8 s for that. Each excerpt took a new connection, and a refusal for the moment was taken for the end of the file.

**The fix.** That time doubles with each round. One connection carries the excerpts, and a refused one is asked for again.

**The cost.** A liar that trickles can waste each round's time.

**The test.** `TestPagesThatHaveChangedPlacesAreFoundInAFileThatTakesLongToCompare`, in internal/server/catchup.
