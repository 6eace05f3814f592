# The last runs of this release on separate machines

## The questions

They were written before the machines were started. One machine has neither real power cuts for thirteen disks nor the cores for the full load.

1. **Does anything drift in an hour at 2,000 writes a second, with restarts and real power cuts?** That takes 13 small operators and one machine for the load.
2. **Which of the lab's liars are worst at full size, and does any small fix of the stall win there?**
3. **Do four shards hold 100,000 claims and a million lookups a second beside four liars, through a wipe and a new key?**
4. **What does the final code do on `target`, `claims`, `leader` and the two attacks, beside the last release and CometBFT on the same machines?**
