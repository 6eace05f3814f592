# One reply from an owner's server cost the resolver 14 s, or hundreds of megabytes

**Found by** a tester of the clients, and the referral while [pointer-bomb](pointer-bomb.md) was being fixed.

**How it showed.** A reply of 800 CNAME and 3,400 DNAME records cost `ark dns --upstream` 14.5 s of processor. After 200 such queries it answered only 15 of 27 honest ones, in three runs.
Referrals that named one server 2,000 times, with 2,000 addresses, took it over 4,000 MiB in 6 s.

**The cause.** The 40 steps bound the questions that a query causes, and nothing bounded the work on one reply. Each link of a chain went through all the records, and each DNAME through the whole chain.
Each NS record brought all of its host's addresses again.

**The fix.** A chain is given up once 128 records have not led to an answer. The answer itself is bounded only by [its query's budget](replies-add-up.md), which came later. Only the first 16 servers of a referral are considered, with 16 addresses each.

**The tests.** `TestAChainOfThousandsOfRecordsIsGivenUpAtOnce` and `TestAReferralDoesNotMultiplyItsServersByTheirAddresses` fail without it. The tester's one query now costs 0.17 s, and 200 cost 1 s, with 73 of 73 honest queries answered.
The referrals peak at 314 to 325 MiB in three runs.

**The cost.** A zone is not resolved if only its seventeenth server works, and neither is a chain of over 128 records.
