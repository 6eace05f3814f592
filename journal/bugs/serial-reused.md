# Two zones had one serial, and a secondary stayed wrong

**How it showed.** A tester of the clients found it on real processes, in three runs of three. `ark zone serve` was killed, and started on an empty disk within the second in which it had published an edition.
Its first edition had newer checkpoints and the same serial. BIND applied every later increment to the wrong zone, and denied saved names from then on.

**The cause.** Without its file, a primary had only the clock to tell which serials were used. The present second may have been, and so may later ones, if quick editions had run ahead of the clock or the clock had been set back.
A secondary names the zone that it holds by the serial alone.

**The fix** has two parts. A primary uses no second that had begun before its start, and waits for the next second rather than run ahead. So serials rise unless the disk is lost *and* the clock set back.
For that case, each edition has a random tag in a TXT record at the apex, and each increment deletes the tag of the edition that it starts from. A secondary with another zone lacks that record, and asks for a full transfer. That needs neither clock nor disk.

**Rejected.** Remembering which editions went to which address fails for secondaries that share an address. Asking the secondaries for their serials fails for those that are down, or that answer no queries from the primary.

**The tests.** `TestSerialsRiseThoughEditionsAreQuickAndEveryDiskIsLost`, and `TestSecondariesGetEveryNameThoughASerialIsUsedTwice` with BIND, NSD and Knot. Each fails without its part.

**The cost.** A transferred zone has one record that the file of `ark zone` has not, and an increment has two more. An edition may wait for up to a second.

**What is left**, only if the disk is lost and the clock set back. A secondary keeps its old zone until an edition has a higher serial than its own. NSD applies the increment that does not fit, and then starts the full transfer, so it may serve a mixture until that ends.
A server that ignores the deletion of a record which it lacks would not notice at all.

**Since then** the serial comes from the ledger, and the clock plays no part: see [zone-serials.md](../zone-serials.md).
An edition that holds a manager's change back could still share its serial with another primary's, so its SOA record now says what is held. Any other primary sends the whole zone in place of an increment: see `TestAHeldEditionIsNotTakenForAnotherOfItsSerial`.
