# Retired keys could pad a true change of roster, for good

**Found by** [the first attacker outside the core](../attacks-on-the-fixes.md#outside-the-core).

**How it showed.** By reading, and then in a test. A `Certified` may vouch for its record through later versions, which need no signatures. So a quorum of an old roster's keys can give a *true* change a proof of any size.
A reader keeps the first proof of each change that it is shown, stores it, and passes it on. In the test it passed on 184,954 bytes for a change of 3,514, after an honest server had shown it the true list.
By reading, 3 MB of that would make every reply of a mirror's HTTP API too long for the JavaScript client, and padding several changes would make the list too long for any message.
The attacker must be heard first, by a reader that has not been handed those changes. But no honest server could undo it.

**The cause.** Only a rescue had to come without later versions.

**The fix.** No change may have any, in Go, JavaScript or Python. All else in a change is bounded, or is covered by the offline keys' signatures.

**The tests.** `TestATrueChangeCannotBePaddedForGood`, and the vector "certified through a later version", which all three verifiers used to accept.

**The cost.** None. No honest program has made such a change.

**Tried against it.** First by its author, who read the other things that are kept on a quorum's word. A mirror already refused recent records with later versions, and a checkpoint has none.

A second reader went through what retired keys can still choose in a true change. The longest paths add about 12 KiB, by the layout, and a search found no server or client that acts on the numbers in a change's proof. No honest client hands the verifier a change with later versions. That was reading alone.
