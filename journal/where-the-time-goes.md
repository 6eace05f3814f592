# Where the time goes

## The questions

They were written before the machines were started. One machine offers 5% of the landrush, and there no operator is short of cores. Today's code has never run on separate machines.

1. **At the full rate beside four determined liars, in which stage does a claim spend its time, typically and in the slowest 1%, and were the machines busy or waiting?**
   That takes 13 operators, the guide's 39 relays, and 39 machines for the load. With fewer of those, the newcomers' packets would be what is measured.
2. **What does each large change gain there?** The same machines run again after it.
3. **What limits one shard at 100,000 claims a second?**
