# One seat could make each of a client's writes take two seconds

**Who found it** is not recorded.

**How it showed.** A lying seat bundles a write, says so, and never sends its outcome. A Go client that trusted that seat waited 2 s before it asked another, and did so again for every write.

**The cause.** A client suspected a seat if [a witness](../hedged-writes.md) had to bundle the write. A seat that did bundle had no witness against it.

**The fix.** The client also suspects a seat that had a write first, and has still not sent the outcome 1 s after another seat did.

**The test.** The case "keeping outcomes back" of `TestAClientThatStaysLeavesLyingSeats`.

**The cost.** An honest seat whose outcome is that late goes to the back for a while too. That was not measured.

**Tried against it.** No attempt is recorded.
