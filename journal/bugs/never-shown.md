# Misled laggards whose numbers looked ordinary were never shown the truth

**Found by** [the eighth attack](../attacks-on-the-fixes.md#the-eighth-on-the-newest-seams), in the simulator.

**How it showed.** A retired key and the liars led four laggards to the very epoch and checkpoint that the true side had, but under the old roster. After the partition had healed the four learned of the change, and still never fetched a true checkpoint. Beside silent liars the shard stood still.

**The cause.** An operator sent its checkpoint only to a peer whose pulse showed other numbers, and the liars can choose those.

**The fix.** Once the roster has changed, every sixteenth pulse of a peer is answered with the checkpoint, whatever it shows.

**The test.** `TestLaggardsAreShownTheTruthWhateverNumberTheyWereLedTo` in the simulator, with a mutation.

**The cost.** After the first change of roster, each peer is sent a checkpoint of about 4 kB every 3 s, or every 10 s at rest.
