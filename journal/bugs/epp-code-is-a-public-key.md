# A transfer code that is long but not random can be guessed offline.

**It is open.** It was found by a model that read the documents.

**How it showed.** `Summer-Holiday-2026-Password!` is taken as a code. Its public key is in the ledger, where a guess costs about half a millisecond, and whoever finds it can take the name.

**The cause.** A code must work with no gateway's help, so whatever checks it is public. EPP has the client choose it.

**Why it stays.** No test of one string shows that it was drawn at random. A random salt adds nothing, since the registry and the name are one already. A slower hash would gain a constant factor, and would void every code that is set. The gateway cannot draw the code itself, since the reply to an update has no field for it. None of these was built. A code that is drawn at random, as RFC 9154 demands, is safe.

**The test.** `TestACodeThatAWordListWouldFindIsRefused`.
