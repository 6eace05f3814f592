# A lying mirror could tell the page that a line is served when DNS would leave it out

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** With a mirror that reports no fault, `@ SSHFP one two three` was reviewed with no warning. A mirror could also add a final dot to any word of a new line.

**The cause.** The page had no parser of records, and took the mirror's silence for a verdict.

**The fix.** [The page judges each line itself](../../js/page/served.js), as served, not served, or beyond what it knows. It knows plainly written records of twelve types, and how they hide each other.
A mirror can add a complaint, but can take none away, and the lines that only its silence speaks for are listed as such. A mirror may add a dot only where the form would, and may not respell a value or a target that is saved.

**The alternative.** The gateways' parser does not compile for WebAssembly, since its package depends on storage.

**The cost.** About 100 lines must follow the gateways' rules. Sound lines of other types, and those after `$ORIGIN` or a parenthesis, get a note.

**What is left.** A liar can still invent a complaint, withhold a mending or advice, such as that a name server has no owner, or quote a new line's words as one string. The review shows all that is signed.

**The tests** are in internal/gateway/web: `TestAMirrorCannotHideThatALineIsNotServed`, `TestThePageNamesTheLinesThatOnlyTheMirrorSpeaksFor` and `TestThePageJudgesLinesAsTheGatewaysDo`.
The last compares 20,000 generated texts. One run with 500,000 found no wrong verdict. js/test/form.test.js has the dots.
