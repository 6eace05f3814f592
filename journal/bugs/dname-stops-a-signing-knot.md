# One owner's DNAME froze a Knot secondary that signs the zone

**It is fixed.**

**Found by** a tester, a model, on real processes.

**How it showed.** An owner replaced `www` with `@ DNAME example.net.`. Knot 3.2 then refused every increment, and served everybody's old records, even after a restart.

**The cause.** Knot checks the zone while its own signatures still stand at the removed host, finds them under the DNAME, and asks for no full transfer.

**The fix.** The primary sends the whole zone in place of an increment that adds a DNAME above a host which it removes. To export no DNAME would have made secondaries deny names that exist.

**The cost.** The records that an increment adds are worked out twice. Any owner can cause a full transfer with two writes, as often as she likes, and in a large zone that delays others' changes by the time of a transfer. That time was not measured.

**The tests.** `TestADNAMEInPlaceOfAHostStopsNoSecondary` and `TestOnlyADNAMEAboveARemovedHostTakesAFullTransfer`.
