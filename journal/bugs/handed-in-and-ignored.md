# A rescue ignored in silence what an owner had handed in

**Found by** a tester of the operator's tools, by reading.

**How it showed.** `ark rescue plan --certificate` took a saved lookup, and carried nothing over from it. Of a certificate that did not verify it said nothing either. The signer could believe that the owner's write was safe.

**The cause.** Only a file's certificates were read, and not its lookups. A false certificate is passed over so that a liar cannot stop a plan with one, but nothing reported that.

**The fix.** The record in a saved lookup counts as its certificate would. For each certificate that is handed in, and whose record is neither in the checkpoint that is kept nor carried over, a warning names the file and says why.
Another names each file that has no record. The warnings are not stored in the plan, and its fingerprint does not depend on them.

**Tests.** `TestAPlanCarriesOverTheRecordInASavedLookup` and `TestAPlanNamesEachFileThatItPassesOverAndIsNotChangedByThem`.

**The cost.** A lookup that shows a newer checkpoint than any ledger now makes the plan refuse until it is told to go on, as a certificate with that checkpoint always did.
