# At the full rate

## The questions

Each was written before its machines were started. One machine of 32 cores offers 0.06 of the landrush, and has neither the packets nor the backlogs of the whole.

1. **Since [the collapse](the-collapse.md) the operator's loop has become cheaper. Does `claims.json` still take 1.1 s, and what fails first in `bad-leader.json`, `readers.json` and `crowd.json` once the load has enough machines?**
   That takes 13 operators, the guide's 39 relays, and 26 machines for the load, since 13 ran out of processor.
2. **Does one shard carry 80,000 claims or 20,000 updates a second, and if not, what does it carry and what stops it?** That takes 13 operators and 13 machines for the load, with large packets.
3. **With what those two showed mended, what does each workload do?** `claims.json` runs on the first 26 machines, as it always has. The relays and 26 more for the load are added only for the rest.
