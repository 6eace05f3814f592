# The siege, on one machine

**How it showed.** On separate machines, under [siege.json](../workloads/siege.json), claims took 18 to 27 s and some got no answer at all. On one machine it now runs by [one command](../docs/benchmark.md#a-siege-on-one-machine).
**It still fails there**, since strangers can fill a narrow link with the replies that they ask for.
