# An outgoing key can end its epoch a second time, and the new roster then certify a theft

**Half of it is fixed. The other half is open, and cannot be fixed within the protocol.**

**Found by** [the sixth attack on safety](../attacks-on-the-fixes.md#the-sixth-on-safety), in the simulator.

**How it showed.** Four honest operators were cut off while the other nine saved a claim, certified a change of key, and ended the epoch. With the outgoing key, the liars ended that epoch again for the four, under the same change and without the claim.
One more honest signer made nine under the new roster, which then certified another claim of the name. A reader that had been handed that roster accepted it.

**The cause.** The outgoing key votes in its last epoch, and nothing stops it from voting there again after the true end. That does harm until five honest operators have taken the new roster up.

**What is fixed.** The ninth signer could be an operator that had itself signed the true last checkpoint, and had not seen the certificate. Such an operator now believes no other checkpoint of that roster with the same number or a higher one.
`TestAttackByEndingAnEpochAgainForOneWhoSignedItsTrueEnd` shows it, with three mutations. It costs one more decoding of the fold's state at each checkpoint.
At first it knew that checkpoint only by its state, which [a second end can share](second-end-on-a-bad-page.md).
It also costs availability, as a tester showed in the simulator. An operator that has signed the *false* end, and has not seen its certificate, now refuses the true one. It returns once an honest operator has the new roster's first checkpoint, but if the liars fall silent before that, the shard stands still.
The operator cannot tell the two cases apart, and a halt is better than a theft.

**What is open.** The ninth signer can be the newcomer. It is shown a certified end of the epoch, and eight peers that stand there. That is all that it sees in a true handover beside four silent operators, where the registry cannot go on without it.
To leave the outgoing key out of the epoch's last quorum would close this, but would then let four silent liars prevent every handover. To tell the newcomer the true end from outside would make each handover wait for a person who has seen it.

So [the threat model](../../docs/threat-model.md#retired-keys-and-operators) counts the outgoing key among the 4 until an honest operator has a checkpoint of the new roster. It used to say: until the epoch ends.

That the checkpoint exists is not enough. In [the fourteenth attack](../attacks-on-the-fixes.md#the-fourteenth) the liars kept its certificate from the five honest signers. The key leaked 20 s later, and led the four beyond the true end, and the shard stalled for good.
The five could show the four their votes under the new roster, which would cure that case. We have not built it, since it takes nothing from the liars: they get the same stall by not helping the new roster to begin at all.

**The tests.** `TestAttackByEndingAnEpochAgainWithItsOutgoingKey` and `TestLaggardsReturnThoughLiarsKeepTheNewRostersFirstCertificate` in the simulator, which are expected to fail.
