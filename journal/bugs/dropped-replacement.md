# Operators that have certified a dropped replacement stay out

**It is open.** Nothing is lost, and no answer is wrong. It is what remains of [misled-laggards](misled-laggards.md), and was found by its fixer.

**How it shows.** Nine offline keys sign the replacement of an operator, and the draft is dropped. Later another key is replaced, while four honest operators are cut off. With that retired key, the liars have the four certify the draft.
If the draft retires a signer of the true change's certificate, the four keep it when they hear the truth. Their peers' signatures do not verify for them, and beside silent liars the shard stands still. No reader is deceived: one that hears both stops.

**Why the four cannot be cured.** The four see two changes, each signed by nine offline keys and certified with the help of the key that the other retires. They would see just that if their own were the true one, and the other side had been misled.
Whatever made them go over here would make a true side go over there, and give up saved writes.

**How it can be prevented.** [The thirteenth attack](../attacks-on-the-fixes.md#the-thirteenth) saw that both changes must have the same version. If a change that replaces no key uses that version up, the true branch has two changes by the time that a key retires, and the four return by themselves.
`TestLaggardsReturnFromADroppedReplacementWhoseVersionWasSpent` shows that, and the runbook now asks for it. Nothing enforces it. Two ways to do so were considered, and neither has been built:

- A signer could refuse a second replacement of one version. That makes every corrected draft cost a second round of nine offline keys, also after a break-in, and leaves the draft that just four honest keys have signed.
- A certified change could have to announce each replacement. That is complete, but changes the protocol and doubles every ceremony.

**What a person can do afterwards.** Restart the four with the true `genesis.rosters`. They have then lost their memory, so nine others must be live to let them in, or it takes a rescue.

**The test.** `TestLaggardsThatHaveCertifiedADroppedReplacementTakeTheTrueChange` in the simulator, which is expected to fail.
