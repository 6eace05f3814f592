# Large records and pages cost no more than small ones

**Who found it** is not recorded.

**How it showed.** One budget bought as many lookups of a record of 4 KiB as of 8 bytes. And a stranger who asked for pages could draw 48 MiB/s from an operator whose link is meant for writes.

**The cause.** Lookups were counted and not weighed, and strangers had the whole budget for pages even at a seat with relays.

**The fix.** Each KiB of a record counts as another lookup. Behind relays, strangers get an eighth of `catch_up_bytes`. Evidence and changes of roster are charged for each item.

**Tests.** `TestALookupOfALargeRecordCountsAsSeveral` and `TestStrangersWhoAskForPagesCannotFillTheLinkOfASeatWithRelays`.

**The cost.** Records under 1 KiB cost what they did. A mirror without a warrant gets 6 MiB/s from each operator that has relays.

**Tried against it.** The extra is not taken from an operator's total for lookups, where a debt would have light readers refused too.

**What is left.** So a mob can draw five times the bytes that this total suggests. A mirror's question also waits for its turn at the disk with no deadline. That is no bug: what waits is bounded, readers turn elsewhere, and with a stuck disk it could not be answered anyway.
