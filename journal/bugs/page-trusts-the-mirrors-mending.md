# A lying mirror can tell the page that a line is served when DNS would leave it out

**It is open.**

**Found by** a model that read the documents.

**How it showed.** With a mirror that reports no fault, `@ SSHFP one two three` is reviewed with no warning. A mirror could also add a final dot to any word of a new line.

**The cause.** The page has no parser of records, and asks the mirror.

**What was done.** A mirror may add a dot only where the form would, and may not respell a value or a target that is saved.

**What is left.** A liar can hide or invent a complaint, withhold a mending, or quote a new line's words as one string. The review shows all that is signed. A cure takes a second parser of every type of record, which was not tried. Asking five seats would not help a page that knows only its gateway.

**The test.** `TestAMirrorCannotHideThatALineIsNotServed` in internal/gateway/web is marked as failing. js/test/form.test.js has the dots.
