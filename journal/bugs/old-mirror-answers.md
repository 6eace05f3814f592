# A server on an old disk answered before it had caught up

**Found by** the review of d98578b, in its check of the promises on real processes.

**How it showed.** A mirror that had been restarted on an old disk gave version 3 of a name that was at version 94, and called a saved name absent. The answers were marked as not fresh.
An operator that had been away did the same.

**The cause.** A Peek was answered from whatever checkpoint the ledger had.

**The fix.** Mirrors and operators share one [lookout](../../internal/server/mirror/lookout.go), which keeps the checkpoints that operators show. The [rule](../../docs/protocol.md#answers-that-are-not-fresh) has to meet three demands.
A server that has not asked, or is behind, must be silent. One that reaches nobody must answer. And liars must not be able to silence it, although they can show a true checkpoint and keep its pages.
So five operators are always heeded, and fewer only for the first checkpoint that each shows, while its pages keep coming. An answer says when the server last knew itself to be up to date, and a small file keeps that time across restarts.

Two ways to hold up a catch-up would then have been ways to silence a mirror, and are closed. It now falls back from a checkpoint that nobody serves to one that an honest operator has, and from an upstream that is down to the operators.

**The tests.** `standing_test.go` in `internal/server/mirror`, and `old_disk_test.go` in `internal/server/operator`. Taking out any one clause of the rule, or either fallback, fails one of them.

**The cost.** A server gives no such answer for one round trip after a start or a change of roster, or for 3 s if that falls in an outage. `LookupStale` asks again meanwhile. In a long outage with silent servers, it takes 3 s where it took half of one. Each operator now follows its peers' checkpoints as a mirror does.
An Answer has a new last field, which older releases skip. There is a new file, `ledger-stamp`, which is written once a minute.

**Tried against it.** A liar that stays ahead for ever, alone and beside honest operators; a liar that shows checkpoint 0; a download that never ends; a disk that is only just behind.
On real processes, new clients still showed old records in 9 of 41 checks, while the mirrors were cut off and the operators well. A client gave the other servers only half a second after the first answer, and now gives them 3 s if that says it is old.
That left 8 of 53, for the main cause was another: a client asked each seat's relay, and never its operator. It now [asks the operators themselves](stale-from-relays-only.md) too. The same run then had none in 62. The tests are `TestAReaderWaitsForFartherServersIfTheFirstAnswerIsOld` and `TestAReaderGoesPastRelaysThatAreCutOffToTheirOperators`.

**An independent attack.** By reading, it tried liars who drip pages, who each show another checkpoint that nobody serves, and who show old ones to make a server seem level. Each wait that they can cause ends with the true pages that exist, and nothing was found.

**What is left.** A server that is cut off cannot know that its disk is old, and answers. One that falls behind while it runs, and then reaches no more than four operators, answers while it catches up, since it cannot tell them from liars.
Both say how old their checkpoint is, and that is their own word.
