# Replies that were each within their bounds took the resolver to gigabytes

**Found by** a tester who tried to break [pointer-bomb](pointer-bomb.md) and [costly-replies](costly-replies.md).

**How it showed.** An owner's server replied with 131 CNAMEs and 4,900 records whose owner has capital letters. A burst of 1,000 queries took `ark dns --upstream` to between 3,094 and 4,977 MiB, and honest queries timed out.
Another replied 19 times to each query with a CNAME and 16 kB of NSEC bitmaps, and took it to between 1,678 and 2,902 MiB.

**The cause.** The bounds were for one reply, and nothing bounded their sum. A query kept the proofs of each of its replies, and each lookup of a server without glue could keep as much again.
Each link of a chain also went through the whole reply, and made a lower-case copy of every owner.

**The fix.** A query has one budget of 640 KiB for all its replies from other servers, in every step and nested lookup. Each reply is measured in its raw form, and is unpacked only if the budget can pay for its bytes, records, names and lists.
The budget takes the place of the bound of 256 KiB on one reply. The records of an answer are grouped by owner once, and a chain is followed through those groups.

**The tests.** `TestAllTheStepsOfAQueryShareOneBudget`, `TestLookupsOfServersWithoutGlueShareTheBudgetOfTheirQuery` and `TestALongChainDoesNotMultiplyTheWorkOnOtherRecords` fail without it.
The tester's cases were run again on four cores of a busy machine, and every honest query was answered.

| Case | Peak MiB before | Peak MiB after |
|---|---|---|
| capital letters, 200 queries | 1,721 to 2,575 | 284 |
| capital letters, 1,000 queries | 3,094 to 4,977 | 345 and 321 |
| bitmaps, 200 queries a second | 2,185 to 2,902 | 296 |
| bitmaps, 250 a second, from a server that falls silent just within the budget | not run | 611 and 598 |

**The cost.** A query whose replies take more than the budget gets SERVFAIL. A reply that comes twice, because a slow server was hedged, is paid for twice.

**Left as it is.** 1,024 queries may wait at once, so their budgets add up to 640 MiB, and the collector may let the heap grow to twice that.
The gateway's replies to its own resolver are not charged, since a name's data is bounded and a query has 40 steps.
