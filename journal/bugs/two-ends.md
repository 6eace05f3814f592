# An outgoing key can end its epoch a second time, and the new roster then certify a theft

**It is fixed.** A newcomer now waits for nine staying seats, or for a person. What is left takes five faulty keys of one roster.

**Found by** [the sixth attack on safety](../attacks-on-the-fixes.md#the-sixth-on-safety), in the simulator.

**How it showed.** Four honest operators were cut off while the other nine saved a claim, certified a change of key, and ended the epoch. With the outgoing key, the liars ended that epoch again for the four, under the same change and without the claim.
One more honest signer made nine under the new roster, which then certified another claim of the name. A reader that had been handed that roster accepted it.

**The cause.** The outgoing key votes in its last epoch, and nothing stops it from voting there again after the true end. That does harm until five honest operators have taken the new roster up.

**The first half.** The ninth signer could be an operator that had itself signed the true last checkpoint, and had not seen the certificate. Such an operator now believes no other checkpoint of that roster with the same number or a higher one.
`TestAttackByEndingAnEpochAgainForOneWhoSignedItsTrueEnd` shows it, with three mutations. It costs one more decoding of the fold's state at each checkpoint.
At first it knew that checkpoint only by its state, which [a second end can share](second-end-on-a-bad-page.md).
It also costs availability, as a tester showed in the simulator. An operator that has signed the *false* end, and has not seen its certificate, now refuses the true one. It returns once an honest operator has the new roster's first checkpoint, but if the liars fall silent before that, the shard stands still.
The operator cannot tell the two cases apart, and a halt is better than a theft.

**The second half** was thought incurable. The ninth signer can be the newcomer. It is shown a certified end of the epoch, and eight peers that stand there. That is all that it sees in a true handover beside four silent operators, where the registry cannot go on without it.
The argument was sound, but rested on a promise of our own: that an honest seat can be replaced beside four silent ones with no person involved. We gave that promise up.

## The options

| Option | Verdict |
|---|---|
| Leave the outgoing key out of the epoch's last quorum | Four silent liars could prevent every handover, with no way out |
| Tell every newcomer the true end by hand | Every handover would wait for a person |
| Have nine of the new offline keys countersign the end | The liars, the four misled parties and the newcomer make nine |
| Erase the old key at the end | It fails against backups and coerced parties |
| **Nine of the twelve staying seats, or else the outgoing party's word** | A person is needed only if four staying seats are silent while an honest one changes hands |

## What the first draft missed

The draft counted nine peers that pulse the same `outset`, and argued that two such sets share an honest seat. But a pulse is no promise, and an honest seat could be brought to pulse the wrong end in three ways. Each was shown in the simulator, on 13 seats.

| The ninth staying seat was | The cure | The test |
|---|---|---|
| one that had signed the true end, and restarted before it saw the certificate. It folded the last blocks again, and took others that the outgoing key had helped to decide. The first half's rule covered only checkpoints that it was shown | The signer endorses nothing more in the epoch, and the fold lands on no other checkpoint | `TestAttackByOtherBlocksForOneWhoSignedTheTrueEnd` |
| one on a restored disk, which nobody had let in. It fetched the second end, and pulsed it | An operator pulses an end only once it is admitted there | `TestAttackByAnOldDiskAsTheNinthAtASecondEnd` |
| the same, with a grant in the second end's state | A doubtful disk takes no grant from the end of a roster that has lost a key | `TestAttackByGrantingAnOldDiskAtASecondEnd` |

The draft could also wait for a digest that nobody had. If the outgoing operator is dead, nine staying seats sign the end, and one of them then falls silent, there is no party to ask. A certificate without the outgoing key is now enough by itself.
That is safe only with the first cure above: without it, the model finds a second end that nine staying seats have signed. And the draft logged the digest when the operator retired, which one that is cut off from the certificate never does. It is now logged at signing.

A wrong guess: that a second end with a *lower* number could get past an operator that had signed the true one. An operator signs a checkpoint only when the one before is in its ledger, so there is no lower number to go to.

The draft's simulator gave every newcomer the right answer. With that turned off, 45 tests stopped at their handover, and each now says that the outgoing party calls. Random runs have calls while a registry ages and in the calm, and otherwise none.

We considered letting a new key on the old key's directory read the end from its own log. It is as safe as a call. But it would force such a handover with nobody aware of it, and so bring back the limits below.

## What is left

- **The price.** Four liars who fall silent while an honest seat changes hands stop the shard until a person acts. Replacing a liar costs nothing.
- **Until five honest staying operators have left the old roster, the outgoing key counts among the four.** That is so before the new roster begins, and after a handover by `--true-end`. As a fifth it can lead four laggards past the true end, and the shard then stands still until a liar relents or there is a rescue. No write is lost: `TestLaggardsReturnThoughLiarsKeepTheNewRostersFirstCertificate` shows that.
- **An outgoing party that gives a false digest**, beside four liars, is a fifth liar.

[The model](../../spec/handover) has each rule, and a search that breaks without it. The lab's liars hold no retired key, so all that they can do against the rule is to stay silent.
