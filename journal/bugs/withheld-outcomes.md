# One seat could make each of a client's writes take two seconds

**Who found it** is not recorded.

**How it showed.** A lying seat bundles a write, says so, and never sends its outcome. A Go client that trusted that seat waited 2 s before it asked another, and did so again for every write.

**The cause.** A client suspected a seat if [a witness](../hedged-writes.md) had to bundle the write. A seat that did bundle had no witness against it.

**The fix.** No seat has a write to itself for more than 100 ms, whatever it has done before: see [one schedule](../one-schedule.md).

**The test.** The case "keeping outcomes back" of `TestNoLiarHoldsAWriteUpForLongerThanTheSchedule`.

**The cost.** Nearly every write is sent twice.

**Tried against it.** No attempt is recorded.
