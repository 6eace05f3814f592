# After a rescue, a running EPP gateway took the versions of its own saved writes

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue left out updates that had got 1000. The gateway at once wrote its note into their versions, so `ark renew` could not put them back. One name had its old server, one had none, and a withdrawn code took a third.

**The cause.** The stored domain had statuses that the ledger's older version lacked, which the gateway took for a note that another program had removed.

**The fix.** After a rescue the gateway makes no change whose version has a certificate in its home that follows the same record. That holds for commands too. Versions from another home have [their own page](epp-note-rivals-another-homes-write.md).

**The cost.** Such a name's changes get 2400 until `ark renew` has run. After a rescue, each write reads the home once more.

**Since then** [one guard for lost writes](next-write-takes-a-lost-version.md) has replaced this one, and only `ark submit` puts a write back. `TestNoCommandTakesTheVersionOfALostWrite` in internal/gateway/epp shows that the gateway has that guard. It tries a command, and no note that is written unasked.
