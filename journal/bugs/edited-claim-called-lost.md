# A saved claim exited with 3 after an edit from the same home

**Found by** a tester of the clients.

**How it showed.** `ark claim` was killed, and `ark add` from the same home finished that claim and edited the name. Run again, the claim exited with 3, which means lost. After an edit from another home it exited with 0.

**The cause.** [A claim that another command had finished](claim-repeated.md) succeeded only if the name still had both its owner and its data.

**The fix.** It also succeeds if the name still has its owner. It reports the certificate that the other command stored, and says that others have written since.

**The cost.** None. After a release or a transfer from the same home the claim still exits with 3, once. Its owner may well mean a new claim then, and must not think that the name is theirs. The guide for owners now says so.

**Tried against it.** A second tester got 3 again after operators had changed their keys, and after a rescue that had kept the claim, since the stored certificate no longer verified. The claim now renews that certificate, at the cost of reading the name's history.
If it cannot, it says that the outcome is unknown, and may be run again.

**Since then** each run is a new request, so such a claim is refused as "already yours", and is still not called lost: `TestARepeatedClaimSaysThatTheNameIsTheOwnersIfAnEditHasFinishedIt` in internal/cli/own. `TestARepeatedClaimThatAnotherCommandHasFinishedSucceedsThoughItsCertificateIsRetired` there has the retired certificate.
