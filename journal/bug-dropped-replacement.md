# Operators that have certified a dropped replacement stay out

**It is open, and cannot be fixed within the protocol.** It is what remains of [misled-laggards](bug-misled-laggards.md), and was found by its fixer.

**How it shows.** Nine offline keys sign the replacement of an operator, and the draft is dropped. Later another key is replaced, while four honest operators are cut off. With that retired key, the liars have the four certify the draft.
If the draft retires a signer of the true change's certificate, the four keep it when they hear the truth. Their peers' signatures do not verify for them, and beside silent liars the shard stands still. No reader is deceived: one that hears both stops.

**Why no fix is possible.** The four see two changes, each signed by nine offline keys and certified with the help of the key that the other retires. They would see just that if their own were the true one, and the other side had been misled.
Whatever made them go over here would make a true side go over there, and give up saved writes.

**What a person can do.** Restart the four with the true `genesis.rosters`. They have then lost their memory, so nine others must be live to let them in, or it takes a rescue.

**The test.** `TestLaggardsThatHaveCertifiedADroppedReplacementTakeTheTrueChange` in the simulator, which is expected to fail.
