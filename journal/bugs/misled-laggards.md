# Four operators that one retired key had misled did not return

**Found by** [the sixth attack on safety](../attacks-on-the-fixes.md#the-sixth-on-safety), in the simulator. A tester showed the third case on real processes.

**How it showed.** Four honest operators had been cut off since before a key was replaced. That key and the liars led them on under the old roster. The partition healed, and the liars fell silent.

1. If the four had been led beyond the true end of the epoch, they gave up their memory on hearing the truth. The five other honest operators could not let them back in, so the shard stood still.
2. If they had been led to certify [a rival of the change](lone-rival.md) with other content, they kept it, and took their peers for liars.
3. If that rival was only the true change with another signature, they returned, but refused the next change, which follows the true record.

**The causes, and the fixes.**

1. They had spoken in a forged epoch of the true new roster, with a number that the shard had yet to reach, and could not go back from there. Now an operator begins a roster's first epoch only when eight peers under that roster pulse [the digest](same-number-end.md) of its first checkpoint.
   Without [the newcomer](two-ends.md), a second end has seven at most: three other laggards and the liars. So the four say nothing there, and on hearing the truth they simply go over to the true epoch.
   They keep their memory. To give it up had protected nothing, since a forger who chose a lower number never caused that. A forged grant still makes an operator unproven.
   This also removed a rule and a field of the write-ahead log, which [framed-laggards](framed-laggards.md) had brought.
2. Operators did not choose between two single changes, since one that had voted under the first could not go on under the second. But signatures cover their roster's terms, so it has said nothing under the second.
   It now chooses as a reader does, notes that it has yet to speak under that version, and fetches a true checkpoint.
3. A change was checked against the record that the operator had followed. It is now checked against the one in the ledger.

**The tests.** `TestLaggardsReturnFromASecondEndBeyondTheTrueOne`, `TestLaggardsThatHaveCertifiedALoneRivalTakeTheTrueChange` and `TestLaggardsReturnFromALoneRival` in the simulator, with four mutations, and `TestAnOperatorEndsWithTheLoneChangeThatAccountsForTheOther` in cert.

The ninth attacker saw, by reading, that a change which arrived in the middle of a turn could let the outgoing key count among the eight. An operator now joins nothing until it has reconsidered (`TestAnOperatorJoinsNoRosterBeforeItHasReconsidered`).

**The cost.** A change of roster takes one more exchange of pulses, in which an operator signs no statement. If fewer than nine have reached the handover, those that have sign none until more do. Their status is `live`, as it was when they got nowhere in that epoch.
A pulse has a new field, and its `epoch` is now also set by an operator that is waiting to begin one.

**What is left.** [One kind of rival](dropped-replacement.md) cannot be told from the truth. And an operator that is killed between storing the true change and its next frame finds a log that no longer verifies, and takes that for lost memory.
