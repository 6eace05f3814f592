# Relays that could prove nothing kept a client from the operators

**Found by** the review of d98578b, in its check of the promises on real processes.

**How it showed.** Relays that reached their own operators and no others took writes and answered pings. Their clients' lookups were refused for 15 s, while every operator was well.

**The cause.** A seat had one connection, and a relay that answered pings counted as its operator. With five of those the client thought that it had asked enough.

**The fix.** [The rule for late reads](short-deadline.md). The panel reaches an operator on a connection of its own, beside the relay's, so writes are not disturbed. The operator then serves lookups until a relay does about as well.

**The test.** `TestAClientOfManyRelaysGetsPastThemWhenTheyCanProveNothing`.

**The cost.** Up to five more connections to operators, for a client whose lookups are late.

**Tried against it.** Operators whose ports are closed to clients: the panel goes to their relays too. A liar as the only seat that is reached directly.

**An independent attack.** By reading, it tried relays that refuse or deny for their seats. Five seats' relays can end a read, and the threat model counts them as five liars.
