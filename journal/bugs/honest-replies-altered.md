# The resolver altered or refused a few honest answers

**Found by** a tester who compared the answers of `ark dns --upstream` with those of the BIND, NSD and Knot behind it.

**How it showed.** A URI or CAA record lost its backslashes, and an AMTRELAY record with a relay and the D bit got SERVFAIL. Since [pointer-bomb](pointer-bomb.md), so did 3,000 addresses at a name of 98 characters,
and `ark updates` gave FORMERR to 300 deletions of a CNAME whose owner and target were nearly as long as names can be.

**The cause.** The library does not pack those three types as it unpacked them, as in [records-served-altered](records-served-altered.md). The addresses' owners took more than the 256 KiB that one message had.
A record of two pointers takes 14 bytes, and not the 16 from which the multiple of 32 had been worked out.

**The fix.** The resolver keeps the data of those three types as bytes. One reply may use the whole of [its query's budget](replies-add-up.md). A message may grow 37 times.

**The tests.** `TestARecordIsPassedOnAsItCame`, `TestThousandsOfAddressesFitInTheBudget` and a new case of `TestHonestMessagesPassHoweverWellTheyCompress` fail without it. `FuzzUnpackVerbatim` holds the resolver's reading against the library's.
The tester's answers are now the same as the servers' own, and the update is accepted.

**The cost.** A small message may take a sixth more memory. The resolver does not notice if the data of those three types is malformed.

**Left as it is.** An answer that does not fit the budget is still refused, such as 4,000 addresses at a name of 100 characters. So is a message that repeats long names of unprintable bytes, each of which takes four as text.
