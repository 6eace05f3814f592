# Many shards for one administrator

A registry of the size of .com needs about four shards. Each had a configuration written by hand, and its own `init`, `vouch`, `halt`, `apply` and `statement`. `ark status` took 17 lines for each.
The guide asks for 39 relays, and each needed a new warrant every 90 days. A tester, a model, that founded a registry from the manual was lost in six places.

## One command for a machine's shards

| Choice | Why | What lost |
|---|---|---|
| `--config` takes a directory | Every existing file and unit stays as it is, and shards can still move to machines of their own. | One file with a table for each shard, which would need a migration, and a second way to say which shards a machine runs. |
| `install` does `init` only with `--init` | `init` declares that the key has never signed. Whoever sets up a replacement machine repeats the command that they remember. | Preparing any directory that is empty. |
| A relay gets an archive | It needs no command of its own, and `ark` reaches no other machine. | Logging in to the relays. Its price is that the relay's key is made at the operator. `certify` remains for those who mind. |
| One halt code hashes the shards' own codes, and ends in the set of shards | A party with several machines has one code for each, and the offline machine learns which shards each covers. | A code over all shards, which no one machine of such a party could compute. |

A command covers one machine. A party with a machine for each shard still runs it on each.

## Warrants

The first idea was to renew any warrant that still holds. A thief with a relay's key could then renew it for ever, and a change of the seat's key would still end every warrant.
So the operator renews only what lies in its directory `relays`. That list also lets it renew a warrant that has expired, or that its last key signed.

We first meant the relay to store nothing, and to ask again after a restart. But until it is answered it is a stranger, whom a mob can keep out of its operator. So it stores the last one.

## What grew with the shards

| | Before | After | Measured by |
|---|---|---|---|
| A change of roster in 10 shards, from a client whose every write takes 800 ms | refused, blaming shard 7 | saved | `TestADistantClientChangesTheRosterOfManyShards`, on a simulated clock |
| Dials among three mirrors in their first minute, with 1 and with 8 shards | 45 and 360 | 42 and 87 | `TestMirrorsSurveyEachOtherNoMoreOftenWithMoreShards`, one run each |

Each shard still chooses its own neighbour, from one survey. Some shard's timer is always due soon after that survey grows old, so many shards make about twice the dials of one. The survey is made in one shard, so a mirror of all shards no longer finds a neighbour that lacks that one.
A mirror still dials every listed mirror, so the dials grow with the square of the mirrors.

A gateway is now ready while any shard answers. We considered "most shards", but a shard that is down is down for every gateway, and withdrawing them all never helps.
The zone's primary is unchanged: a zone is one file, and serving it with a frozen shard would lift the bound on how stale a secondary can be.

## The 16% of lookups that were refused after a change of key

An earlier run of [shards-liars-faults.json](../workloads/checks/shards-liars-faults.json), with three shards and five mirrors on three cores, refused 393 of 2,400 lookups, mostly after the change of key.

    arklab bench workloads/checks/shards-liars-faults.json --shards 3 --mirrors 5 --lanes 0.05

| Machine | Cores for the 44 processes | Lookups refused | The same with no change of key | The change took |
|---|--:|--:|--:|--:|
| busy, 80 s | 3 | 392 of 2,400 | | 51 s |
| busy, 80 s, `--lanes 0.1` | 6 | 0 | | 4.1 s |
| quiet, 50 s | 2 | 929 of 1,500 | 881 | |
| quiet, 50 s | 3 | 267 | 190 | |
| quiet, 50 s | 8 | 0, with a p99 of 226 ms | | 0.4 s |

Each cell is one run, and none had a violation. The quiet runs had their faults at 4, 10 and 25 s. Five more tries of the quiet runs ran out of time, and left no figures.

**The cause is a lack of cores.** With eight, the operators used 5.3, and on three the lookups are refused without any change of key. The change adds to a backlog that is already there. Nothing was changed to cure this run.
What remains is that a shard is dear when it is nearly idle: beside careless liars, an operator's process took 0.14 of a core for three writes and ten lookups a second.

## The curve

The question was whether the rate grows with the machines, and whether latency stays flat. [The manual](../docs/performance.md#many-shards) has the result, and [reports/shards](reports/shards) the summaries.

We first gave each operator 2 cores, to save machines. That was a wrong guess: at 500 claims a second an operator computes for 0.8 cores and its tunnel takes 0.6, so one shard's p99 was 1.1, 2.3 and 6.7 s at the three rates. With 4 cores it was 0.67 to 0.70 s. The build was also an hour newer, and the machines were of a newer family.

At 32 shards and 96,000 claims a second, one load machine sent 3.6% of its requests late and saw a p99 of 4.7 s. Two honest leaders also fell, as `tardy`. We did not find out which of those made the slowest shard take 3.7 s. The grace for leaders was widened after this run. We did not go on to 1,000 machines, since nothing but the load machines is shared among shards.
