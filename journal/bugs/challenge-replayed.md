# A lookup with a challenge called a replayed answer fresh

**Found by** a tester of the clients, with a proxy that replayed a mirror's answers.

**How it showed.** A buyer ran `ark lookup --proof FILE --challenge TEXT` before a sale and after it, with the same text. One lying mirror sent its first answer again. The command showed the former owner as fresh, and exited with 0. A name that had been claimed meanwhile was shown as free.

**The cause.** The nonce is a hash of the text alone, so an answer to it is only as new as the text. That is all that `ark verify` says of the file, but `ark lookup` said more.

**The fix.** `Client.Prove` begins with an ordinary lookup, and takes no answer of an earlier version. Such an answer leaves the name open, as if the server had left it out, so other servers are asked.

**Elsewhere.** `LookupWithNonce` and `GET /v1/names/NAME?nonce=` are only as fresh as the caller's nonce, and say so. The JavaScript and the Python draw a new nonce for each lookup.

**The test.** `TestAProofIsFreshEvenIfItsNonceIsOld`. On real processes the tester's script showed the former owner after 4 of 5 transfers before the fix, and after none of 5 with it. Its proxy replays answers that leave out their checkpoint, which the first lookup now spoils anyway. With whole answers, 2 of 5 runs were sent a replay, and both showed the new owner.

**The cost.** A saved proof takes two lookups, one after the other.
