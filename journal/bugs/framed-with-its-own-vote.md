# An honest operator was convicted with the help of its own vote

**Found by** [the fifth attacker of the fixes](../attacks-on-the-fixes.md#the-fifth-on-safety).

**How it showed.** In the simulator, after five changes of key. An operator lost its disk and its keep, and the nine leaked keys of the first roster let it into a forged epoch of the second. The attacker had only eight keys of that roster,
but the operator cast the ninth vote itself, and so ended the epoch in favour of the third roster, under the number of the true one. There it signed a batch under a number that it had used before, and all its peers convicted it.

**The cause.** [The rule that lets evidence lapse](framed.md) counted the retired keys and the liars, and not the accused.

**The fix.** Evidence lapses once four keys of its roster, or of the one before, have left. That held in the Go, JavaScript and Python verifiers, until [a later rule](two-logs.md) took its place.

**The tests.** `TestAttackByFramingAnOperatorWithItsOwnVote` in the simulator, and the vectors for framing.

**The cost.** True evidence lapses one change of key sooner. Among only four operators, no case convicts under a roster that a change of key has made.

**Tried against it.** First, reasoning by its author: an epoch is opened by nine signatures under its roster or the one before, and with three retired keys the attacker and the accused have eight.

A second reader worked through a seat that changes its key twice, a key that returns, and a rescue, and found no way to a ninth vote. That was reasoning too.

**What is left.** Two deceived operators can take each other one roster further, and so on. The second [counts among the four](../../docs/security.md#retired-keys-and-operators). A rule that allowed for any number would end all evidence for good at the fifth change of key.
