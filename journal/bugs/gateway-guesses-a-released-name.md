# A gateway or a seat could guess the released name in a sealed claim

**Found by** a tester, a model, at 344c211f. The case of the Go client was called seat-guesses-a-released-name.

**How it showed.** A gateway answered an envelope with one old certificate after another. At the right one the client looked the name up, and the gateway claimed it first.

**The cause.** The cure of [saved-guesses](saved-guesses.md) relies on a guess being a forgery, but a released name has true certificates. Only a right one ended the delivery.

**The fix.** An outcome with neither the claim's own record nor a proof of its loss ends no claim that may move. An old release is ignored. Otherwise the client looks up the name that the outcome shows, whether or not that is the claim's, and goes on unless the answer leaves the claim nothing to win. See [the decision](../own-word.md).

**The cost.** A loser who is sent no proof makes the same one lookup as before. An outcome that comes after its claim was given up costs a lookup.

**The test.** `TestARightGuessAtAReleasedNameLooksLikeAWrongOne`, and "a gateway's right guess at a released name" in js/test/owner.test.js.

`TestAnOldCertificateKeepsNoClaimFromAReleasedName` had every seat drop the envelope for good, and passed only because the client acted on the guess. The seats now stop that after five seconds.
