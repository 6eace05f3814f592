# Four operators that one retired key has misled may not return

**It is open.** No reader that has heard of the change is deceived.

**Found by** [the sixth attack on safety](attacks-on-the-fixes.md#the-sixth-on-safety), in the simulator.

**How it showed.** Four honest operators had been cut off since before a key was replaced. That key and the liars led them on under the old roster. The partition healed, and the liars fell silent.

- If the four had been led beyond the true end of the epoch, they gave up their memory on hearing the truth. The five other honest operators could not let them back in, so the shard stood still.
- If they had been led to certify [a rival of the change](bug-lone-rival.md) with other content, they kept it, and took their peers for liars. They yield once a further change is certified, which silent liars can prevent.
- If that rival was only the true change with another signature, they return, and claims are saved. But they refuse the next change, which follows the true record, so the roster cannot be changed beside silent liars. A tester showed this on real processes.
  Restarting them with the true `genesis.rosters` cured it. Until then `ark rescue plan` takes their surveys for a second chain of rosters.

The first two take a rescue, or the liars' help.

**The cause.** A forged checkpoint shows that an operator's grant may have been forged, so it is treated as lost memory, even if its log is whole. And operators do not choose between two single changes, since one that has voted under the first cannot simply go on under the second.

**What is left to try.** An operator whose log is unbroken could give up its ledger alone. It would have to go back from a higher epoch to a lower one, and its peers would have to show it its newest header from outside the forged epoch, or an old disk could hide behind that.
This was not built. Operators could also choose between single changes as readers do, but they would then have lost their memory in just the same way.

**The tests.** `TestLaggardsReturnFromASecondEndBeyondTheTrueOne` and `TestLaggardsThatHaveCertifiedALoneRivalTakeTheTrueChange` in the simulator, which are expected to fail.
