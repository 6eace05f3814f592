# The page offered no certificate for a saved change, if the lookup after it failed

**It is fixed.**

**Found by** a model that read the code.

**How it showed.** An edit ended with "Not checked", said that it was certified, and had no link to save the proof. So did "Changed since".

**The cause.** Only the verdict "Saved" had the link.

**The fix.** All three have it. That costs nothing.

**The test.** `TestTheCertificateIsOfferedThoughTheNameCannotBeReadAfterwards` in internal/gateway/web.
