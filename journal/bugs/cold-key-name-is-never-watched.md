# `ark list` and `ark watch` left out a name whose key is kept on another machine

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** An online home drafted and submitted two versions. It did not list the name, or report its transfer.

**The cause.** A name was noted only together with a key that had signed in that home.

**The fix.** A name is noted whenever it is drafted or written, and is listed while a write of it is pending. The keys that signed a draft do not count as the submitter's, since anybody can hand over a draft. So the list calls such a name "not yours" unless `--key` names the public key.

**The test.** `TestANameWhoseKeyIsKeptElsewhereIsListed` in internal/cli/read.
