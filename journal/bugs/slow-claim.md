# A slow claim undid a release, or was called lost

**How it showed.** A tester of the fixes found it on real processes, three times in three. One run of `ark claim` was paused just after its record had left, and was saved as version 1. The owner released the name from another machine.
The claim went on, and took the name again as version 3. After a transfer it said instead that its record was not saved. The Go and JavaScript libraries did the same, and so did the page.

**The cause.** A claim must not look its name up, so it always starts with version 1, and goes by a lookup afterwards. If version 1 is its own record and the name has moved on, there are two stories.
Either this call saved that record a moment ago, and must stop, or the owner made the identical claim last year, and the call must go on. Ed25519 signs alike each time, so the two had the very same bytes.

**What was tried first.** `ark claim` used its home to guess which it was, and stopped once where it could not. That needed cures of its own, [for repeated commands](claim-repeated.md) and [for its exit code](saved-claim-called-lost.md).
It still exited as lost after a release, looked back only 64 versions, and did nothing for the libraries.

**The fix.** Each claim is signed with random bytes in the signature's nonce, beside the secret and the message. A record's digest covers its signature, so no two calls have the same record.
One rule then serves: *if the name's history has this call's very record, the call has succeeded.* Otherwise version 1 is another's, however like it is, and the call loses, or claims the released name.
No format changes, and no operator or verifier. A repeated `ark claim` sends its stored record, and reports that record's outcome, as any repeated command does.
The HTTP API never had the fault, since it only carries an envelope, and its description now gives callers the rule.

**Why not by time.** A call could prove a checkpoint before it sends, and ask whether the release came after that. But an update is certified ahead of any checkpoint, so a release from just before the call
and one from just after it would look alike. And a history has hash links, with no proof of when each version came.

**What cannot be known.** A key in an SSH agent, a token or WebCrypto makes its own nonce, and nobody without the secret can turn one signature into another. Its owner and data are given, so the record has no other freedom.
With such a key the two stories send the same bytes and may be shown the same, so any client that remembers nothing must treat them alike. Only a new field in the record would part them, which every verifier that has been handed out would refuse.
Such a call therefore writes nothing more, and says that its outcome is unknown, which is true in both stories. A caller who knows that the first claim is old goes on with `Reclaim`.
`ark claim` does that by itself if its home had a certificate of the name. Otherwise it exits with 7, then with 3 in a run that sends nothing, so that a script stops, and claims in the third run. A pending claim of an earlier build is treated likewise.

A library also remembers nothing between calls. So a call that is repeated after an unknown outcome is a new claim, and takes back a name that has been released meanwhile. A Go program that must not do that keeps the record from `BeforeSend`, and gives it to `Save`. A JavaScript program keeps those from `beforeSend`, as [the page does](page-resend-undoes-release.md).

**The tests.** `TestASlowClaimDoesNotUndoARelease`, which was expected to fail, and the others in client/slow_claim_test.go; `TestASlowClaimIsNeitherMadeTwiceNorCalledLost` and the others in internal/cli/own/overtaken_claim_test.go;
`TestASlowClaimInThePageDoesNotUndoARelease`; and those of slow claims in js/test/owner.test.js.
The first case was staged again on real processes. Of 16 paused claims that were saved and then released or edited, the build before exited with 3 in six and with 7 in four. Of 14 with the fix, all exited with 0, and ten of those had seen the later version. None wrote twice.

**The cost.** A claim that finds its name at version 3 or later first reads the history, at one round trip for each page. In a race for a released name that is time lost, and while no history can be read the outcome is unknown.
Beyond 256 versions the Go client takes the word of five seats that version 1 is another record. The JavaScript client cannot, and reads every page, so a very long history slows its claim.
A claim that is called again has a new record, which competes with the first. Either counts as saved while it holds the name.
Exit code 0 means that the claim is saved. It no longer means that the name was the claimant's during that very run, if the run only finished an earlier one, and the command says so when the name has moved on.
