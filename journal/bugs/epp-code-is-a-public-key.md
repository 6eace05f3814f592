# A transfer code that is long but not random could be guessed offline

**Found by** a model that read the documents.

**How it showed.** `Summer-Holiday-2026-Password!` is taken as a code. Its public key is in the ledger, where a guess costs about half a millisecond, and whoever finds it can take the name.

**The cause.** A code must work with no gateway's help, so whatever checks it is public. EPP has the client choose it.

**What does not help.** No test of one string shows that it was drawn at random. A random salt adds nothing, since the registry and the name are one already. A slower hash would gain a constant factor, and would void every code that is set. The gateway cannot draw the code itself, since the reply to an update has no field for it. None of these was built. A code that is drawn at random, as RFC 9154 demands, is safe.

**What was tried.** [An experiment](../../experiments/word-lists/main.go) judged codes with zxcvbn, which has word lists. It gave 10,000 codes of 20 random letters from 10^17.3 guesses up, with a median of 10^20. Nine of 11 made-up codes lay above that least value: the one above at 10^19.1, and the MD5 of `password` at 10^31.6. So no bar refuses them and takes every random code. The library would also add about 18 ms to each start of `ark`.

**The cure.** A checksum can show where a code was made. The gateway takes only codes from `ark epp code`, which draws 130 bits, unless the registrar declares with `--random-codes` that its software draws them at random. Codes that are already set still work.

**The tests.** `TestACodeThatAWordListWouldFindIsRefused` and `TestOnlyACodeThatArkHasDrawnIsTakenByDefault`.
