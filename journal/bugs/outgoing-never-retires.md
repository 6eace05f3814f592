# An outgoing operator could wait for ever to be told that it was done

**Who found it** is not recorded.

**How it showed.** In the simulator, with four silent liars, an operator whose key had been replaced stayed `live`. The handbook has its owner wait for `retired` before the directory goes to the new key.

**The cause.** The eight others needed its signature for the epoch's last checkpoint. Once they had it, they entered the next epoch, in which that key is no peer, and hung up. If their own signatures had not reached it by then, it never saw the epoch end.

**The fix.** An operator whose key has left the roster follows its own shard as a stranger. It retires at the first checkpoint that is signed under a roster in which it has no seat.

**The tests.** `TestHonestOperatorsChangeKeysAmongFourSilentLiars` and `TestAnOperatorThatWasDownForItsHandoverRetires` in the simulator, and a mutation that takes the fix out.

**The cost.** One more connection from the outgoing operator, until it has retired.

**Tried against it.** A second reader's scripts had the outgoing operator down during the handover, and back on its own disk or an older one. It retired. One that was fetching a checkpoint as it retired [became live again](retired-at-the-wrong-time.md), and that is fixed. The server's connection as a stranger was only read.
