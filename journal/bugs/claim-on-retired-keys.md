# The JavaScript client could call a claim saved on a certificate that it knew to be retired

**Found by** [the second attacker outside the core](../attacks-on-the-fixes.md#outside-the-core-again).

**How it showed.** By reading, and then in a test. A claim's certificate verified under the roster that the client had. The lookup that follows every claim then brought a change of roster, after which that certificate might no longer verify.
`claim` returned it all the same, and the page offered it as the proof. The record itself was true, since the fresh lookup showed it. If retired keys had made the certificate up, and the name was still free, the claim ended as unknown.

**The cause.** Nothing judged the certificate again. The Go client does.

**The fix.** If the roster has changed during that lookup, the claim is sealed for the new one and sent again, and has its outcome from those operators. Python writes nothing.

**The test.** "a claim is not called saved on a certificate from before the change of roster that its lookup has brought", in `js/test/owner.test.js`. Its verifier is a stand-in.

**The cost.** A claim that meets a change of roster just then is made twice, even if its first certificate still stands.

**Tried against it.** First by its author, by reading. `set` and `transfer` ask nothing after their certificate has verified. Each repetition takes another change of roster, so a server cannot cause them at will.
A second reader found that both clients still [trusted a release](claim-on-an-old-release.md) from before the change.

**What is left.** After a forged certificate, the lookup shows a name that is still free. That is part of being [deceived by retired keys](../../docs/security.md#retired-keys).
