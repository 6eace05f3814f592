# A claim could be called saved on a release that retired keys had shown

**How it showed.** A reader who attacked [the fix for claim-on-retired-keys](claim-on-retired-keys.md) found it in the JavaScript client, and the Go client had it too. An owner had released a name, claimed it again, and given it away.
Retired keys showed her client the release as the newest version. It claimed the next version, heard of the changes of roster meanwhile, and was sent the true certificate that this very claim had had long ago. It reported success, for a name that was somebody else's.

**The cause.** A claim that follows a release needs no second lookup, because the name was free during the call. Both clients went on believing that after they had learnt that the lookup might have been the work of retired keys.

**The fix.** If the roster has changed since that lookup, the client looks the name up again, and judges by what today's operators say. Python writes nothing.

**The tests.** `TestAReleaseThatRetiredKeysShowedDoesNotMakeAnOldClaimANewOne` has real servers on the simulated clock. In `js/test/owner.test.js`, the two tests that begin "a release that retired keys showed" have a stand-in for the verifier.

**The cost.** A claim of a released name that meets a change of roster makes one more lookup.

**Tried against it.** Only by its author, by reading. Each repetition takes another change of roster, so a server cannot cause them at will. A claim whose outcome is unknown is reported as that, and is not repeated.
