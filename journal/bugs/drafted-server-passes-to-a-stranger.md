# A name server in a Go program's draft passed to a stranger

**Found by** a tester, a model, who ran a program in the style of 95d457b7's manual against the release that has pins.

**How it showed.** The program gave `@ NS ns.host.ark.` to `client.DraftSet`, signed the draft and called `Save`, as one does with keys that are kept apart. `host.ark` was then released, and a stranger claimed it. The DNS gateway still referred visitors to `ns.host.ark`, although the manual says that such a line lapses.

If the drafted name had been claimed in format 1, the same program's new server was never served, and no public call could pin it.

**The cause.** The draft functions know no registry, so they list no pins. A server with no pin was tied to format 1's shared tenure only if its own name was held under that, and was otherwise served whoever held its name. So the protection rested on every writer remembering it.

**The fix.** The exception is gone, in Go, JavaScript and Python: a server with no pin is tied to the shared tenure, which no later claim can have. `Client.Complete` gives a draft the registry's format and its pins, by the code that `Set` uses.

**What it costs.** A program that signs drafts apart, and adds a server in a .ark name that was claimed in format 2, must now call `Complete`. Otherwise the write is saved and the server is not served, which `ark lookup` says.

**Not chosen.** `Save` could refuse a record with a new server that has no pin. It also sends pending records again, where a refusal would pass for "nothing has changed", and it would not cover records that are posted over HTTP.

**Tests.** `TestADraftedNameServerDoesNotPassToTheNextClaimOfItsName` in package records, and its like in js/test/references.test.js.
