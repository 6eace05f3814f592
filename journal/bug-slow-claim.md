# A slow claim undid a release, or was called lost

**Fixed in `ark claim`. Open in the Go and JavaScript libraries**, and so in the web page.

**How it showed.** A tester of the fixes found it on real processes, three times in three. One run of `ark claim` was paused just after its record had left, and was saved as version 1. The owner released the name from another machine.
The claim went on, and took the name again as version 3. After a transfer it said instead that its record was not saved.

**The cause.** A claim must not look its name up, so it always starts with version 1, and goes by a lookup afterwards. It never asked whether its own record had been saved in between. [The earlier fix](bug-claim-repeated.md) asked only in a command that is run again.

**The fix.** Before `ark claim` signs a second record, or reports a loss to a later version, it reads the version that it had sent. If that is its own record, it writes nothing, says so and exits with 3.
It stores the certificate, so the next run knows that the record is old, and claims. A home that has any certificate of the name beforehand knows that too, and is not stopped.

The JavaScript client had the same fault in its second step, where the name is known to have been free during the call. It now returns its own record if that was saved, and throws `UnknownError` if it cannot tell.

**Why the libraries keep it.** Take an owner who claimed a name last year, released it, and now makes the identical claim. That call sends the same record as the slow one, and may be shown the same certificate and the same release. A record has no nonce, and a lookup beforehand would give the name away.
So a client that remembers nothing must either claim in both cases or in neither. If it claimed in neither, no call could ever take such a name back, and a stranger could take it for good. If it claims in both, the owner has the name once more and can release it again, so we chose that.
Success still means that the name had this owner and data during the call. A cure needs a record of the caller's claims, as the command's home is, or a change to the format of a record.

**The tests.** `TestASlowClaimIsNeitherMadeTwiceNorCalledLost` and two in `js/test/owner.test.js` fail without the fix. `TestAReleasedNameIsClaimedInOneRunIfItsFirstVersionCannotBeThatRuns` keeps what must stay. `TestASlowClaimDoesNotUndoARelease` shows what is open.

**The cost.** If the identical claim was once made from another home, the command must be run twice in one home. So a job that has a new home each time cannot take a released name back with the very same claim, as a tester found. A name that is still the claimant's, with other data, is reported in the same way, [with exit code 7](bug-saved-claim-called-lost.md).
Saying "already yours" with code 5 was tried, and undone: another tester showed that a paused claim which had been saved was then told that nothing had changed, in 8 runs of 36. A command that claims a released name, or loses to a version after the first, makes one more lookup and reads the history, unless its home has a certificate of the name. In a race for a released name, that is time lost.
It looks back 64 versions at most, so that a long history keeps nobody from a name. A claim that is overtaken by more than that during one run is still made again.
