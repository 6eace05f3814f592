# Mirrors kept one name unreadable by refusing it in turn

**Found by** the review of d98578b, in its part on reading.

**How it showed.** Mirrors answered every name but one, which each held for a while and then refused. Every lookup of it ran out before an honest operator was asked.

**The cause.** A refusal moved the lookup on to the next server, with the operators last. Nobody answered, so nobody was outrun or banned, and the next lookup fared the same.

**The fix.** [The rule for late reads](short-deadline.md), which has the cost and the limits. Mirrors that refused a name which the panel then answers are banned.

**The test.** `TestServersCannotCensorANameByRefusingItInTurn`.

**Tried against it.** Up to 39 mirrors, four lying operators beside them, refusals after 90 and 450 ms, and deadlines from 400 ms to 5 s.

**An independent attack.** By reading, it tried refusals as overloaded. Those of mirrors are not counted, and those of four seats are too few to end a lookup.
