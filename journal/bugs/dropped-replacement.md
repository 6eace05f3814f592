# Operators that have certified a dropped replacement stay out

**It is closed by the cure of [two-ends](two-ends.md), and what is left takes five faulty keys.** Nothing is lost, and no answer is wrong. It is what remains of [misled-laggards](misled-laggards.md), and was found by its fixer.

**How it shows.** Nine offline keys sign the replacement of an operator, and the draft is dropped. Later another key is replaced, while four honest operators are cut off. With that retired key, the liars have the four certify the draft.
If the draft retires a signer of the true change's certificate, the four keep it when they hear the truth. Their peers' signatures do not verify for them, and beside silent liars the shard stands still. No reader is deceived: one that hears both stops.

**Why the four cannot be cured.** The four see two changes, each signed by nine offline keys and certified with the help of the key that the other retires. They would see just that if their own were the true one, and the other side had been misled.
Whatever made them go over here would make a true side go over there, and give up saved writes.

**How it can be prevented.** [The thirteenth attack](../attacks-on-the-fixes.md#the-thirteenth) saw that both changes must have the same version. If a change that replaces no key uses that version up, the true branch has two changes by the time that a key retires, and the four return by themselves.
`TestLaggardsReturnFromADroppedReplacementWhoseVersionWasSpent` shows that, and the runbook advises it. Nothing enforces it. Two ways to do so were considered, and neither has been built:

- A signer could refuse a second replacement of one version. That makes every corrected draft cost a second round of nine offline keys, also after a break-in, and leaves the draft that just four honest keys have signed.
- A certified change could have to announce each replacement. That is complete, but changes the protocol and doubles every ceremony.

**What a person can do afterwards.** Restart the four with the true `genesis.rosters`. They have then lost their memory, so nine others must be live to let them in, or it takes a rescue.

**Why it is no longer a bug.** Four honest operators could miss a whole handover only because the outgoing key and the newcomer each counted as the ninth. A new roster that begins with no call now has five honest staying operators that have left the old one for good.
The liars, the retired key and the three others make eight, and certify no rival. We ran that argument, and it had a gap: an operator that had only *signed* the end would endorse a rival after a restart. It now endorses nothing more.

The scenario remains after a handover by `--true-end`, or one that never began. The outgoing key then still counts, and is a fifth faulty key of that roster.

**The tests.** `TestAttackByARivalAfterAHandoverWithNobodysWord` has the argument, with a fifth operator that stands at the end and with one that has only signed it. `TestADroppedReplacementThatFiveKeysHaveCertifiedDeceivesNoReader` has the limit. [The model](../../spec/handover) has both.
