# A JavaScript program that read the name before each attempt wrote twice with one `request`

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A transfer with `request` was run again after the name had come back. Versions 2 and 4 had one id.

**The cause.** `set`, `transfer` and `reclaim` compared the id only with the version that they signed. Go's `SignAndSave` did the same with an id of the caller's.

**The fix.** Both libraries first ask [whether a request has run](../has-it-run.md). An earlier call's record is returned with `earlier`, or `Earlier` in Go. If the id was used for other data, or under other keys, the error is a `LostError`.

**The cost.** A write with a chosen id reads the name's history, at up to 256 versions a request. `isNewRequest` and `Content.SetNewRequest` spare that for a random id, as the page's are.

**The test.** "a write whose word is in the history is not made again…" in js/test/owner.test.js, and `TestADraftWithItsOwnIDIsSavedOnceThoughEachCallReadsTheNameAnew` in client.
