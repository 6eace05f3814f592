# The third core, from its first runs to db7e27c

These are past runs. [The manual](../../docs/performance.md) has the current figures.

**Every figure from separate machines on this page was measured before [the bugs of d98578b](../bugs/README.md) were fixed.** The fixes change how claims are sent and taken on, and how an operator restarts, and none of those runs has been repeated since.

**At 20,000 claims and 300,000 lookups a second, beside four liars, 99 claims of 100 had their verified outcome within 1.09 to 1.36 s in four runs. In a fifth the registry collapsed.** The aim is 1.3 s.
A dead leader cost two seconds, and too many claims were refused without harm to lookups. Under the strongest attack the registry was far from its aims, and [part of the target has not been measured](#not-measured) on this core.

Times are p99 in milliseconds, unless marked, and include connecting and sealing. Each is the worst of any class in any phase, and **bold** marks a miss. Fsync was on, the limits were the defaults, and every answer was verified. No run that reported gave a wrong answer.
The reports are in [third-core](third-core), and [arklab's manual](../../cmd/arklab/README.md) says how to make more. The figures of [the second core](second-core.md) and of [the first](first-design.md) are kept apart.

| The setting | |
|---|---|
| Machines | 13 operators of 8 cores. [Claims alone](#claims-alone) had 13 load machines and no relays. The other workloads had 26 load machines of 8 cores, and 39 mirrors of 4 to 6 cores, which were the seats' relays. All are AMD EPYC virtual machines, whose hosts have other tenants, and at times took two of an operator's cores away |
| Network | The 13 cities in 8 sites, with real round trips of 58 to 280 ms and 0.1% loss between sites, and no delay inside one. Packets of 1,500 bytes, and BBR. A busy machine gives out at about 120,000 packets a second, in and out together |
| Registry | One shard, which begins with a million names, or 20,000 for claims alone |
| Code | Each run names its commit. They are, in order, be6ddb1, cf7056a, cef4379 and e571a5e. All are older than d98578b, which had [two more cures](../fault-check-of-the-road.md) |

## What the fixes cost

d98578b and the fixed code ran in turn, three times each, on one AMD EPYC machine of 32 cores that did nothing else. It carried all 13 operators, the network and the load:

    arklab bench workloads/NAME.json --scale SCALE --wan wan.json --network packets --loss 0.1

| Workload, scale | Fixed code | d98578b: claims | Unresolved | Fixed: claims | Unresolved |
|---|---|---|---|---|---|
| crowd.json, 0.1 | b9ff71f | *1,090*; 1,049; 1,045 | none | *1,516*; *1,581*; *1,557* | none |
| claims.json, 0.25 | b9ff71f | *2,884*; 1,057; 1,073 | 632; 0; 0 | *2,540*; *1,622*; *1,761* | none |
| crowd.json, 0.1 | ec7381e | *4,178*; *1,278*; *1,253* | 1,476; 0; 0 | *18,874*; *9,830*; *3,932* | 8,821; 6,398; 0 |
| claims.json, 0.25 | 8b75345 | *9,372*; *1,196*; *1,098* | 13,282; 0; 0 | *6,521*; *5,833*; *2,933* | 14,369; 7,675; 302 |
| crowd.json, 0.1 | ca2444d | *8,913*; *1,098*; *1,049* | 7,930; 0; 0 | *1,884*; *1,524*; *1,499* | none |
| claims.json, 0.25 | ca2444d | *3,080*; 1,057; 1,040 | 734; 0; 0 | *2,294*; *2,507*; *5,800* | 0; 0; 2,605 |
| crowd.json, 0.1 | 093e92c | *1,401*; *1,098*; *1,073* | none | *1,606*; *1,655*; *1,606* | none |
| claims.json, 0.25 | 093e92c | *3,555*; *1,131*; 1,073 | 926; 0; 0 | *2,359*; *5,407*; *2,073* | 0; 2,995; 0 |
| crowd.json, 0.1 | ea8624f | *3,719*; *1,098*; 1,057 | 962; 0; 0 | *1,647*; *1,581*; *5,014* | 0; 0; 4,343 |
| claims.json, 0.15 | 07e530a | 1,122; 1,131; 1,090 | none | 1,565; 1,507; 1,401, two of them with late load | none |
| claims.json, 0.25 | 9573568 | *3,736*; 1,090; 1,098 | some, in the first | *6,292*; *4,784*; *4,653* | 12,614; 14,701; 15,211 |

In *italics*, the load was sent late or ran out of sockets, and the time includes that. No answer was wrong in any run.

**The first two rows are the newest.** Nothing was refused in them. **The next two are the worst.** There the machine itself was kept waiting for its processors, for 14 to 428 s of processor time in a run, and each program's times follow that. The fixed code is nearer to that machine's limit, and suffered more: it was slower than d98578b in five pairs of six.
In its first run of the crowd 90,776 lookups were refused, and it refused nothing in any other run. The newer code is about as fast as ca2444d on a machine that does not wait.

In the first run of the fifth row the machine was kept waiting too, and 7,271 of d98578b's lookups failed. In the third row, the fifth, the seventh and the eighth, every unresolved operation is one that the load never sent, for want of a socket.

- **A new client's claim takes about 0.4 s longer**, since it first [proves its roster to be current](../bugs/sealed-for-an-old-roster.md). In the crowd its median went from about 790 ms to about 1,210. A quarter of the claims are such, so they set the p99.
- **At 0.25 the load's own process is at its limit, and more so with the fixed code.** At 093e92c it sent 10, 30 and 8% of its requests over 50 ms late, against 3, 1 and 0.6% at d98578b. In two runs all 182,500 claims had their outcome, and in the third all that were sent.
  Each new client holds its sockets for longer, and the operators exchanged 17 to 42% more packets with clients. Before e5803d2, a new client whose proof was slow also dialled more seats, and all three runs were out of sockets.
- **The crowd's updates are a little slower.** At 093e92c, in the last phase, their p99 was 696, 634 and 667 ms, against 614, 544 and 573. In the worst phase it was 770, 991 and 1,087, against 823, 589 and 573.
  At ea8624f the last phase's had been about 2,090 ms in all three runs. A client has since learnt to suspect a seat that keeps outcomes back (35f1c54), which cost a write just that long, but we have not measured that change alone.
- The whole machine used about 1% more processor for the crowd, and 7% more for claims alone.

[The changelog of that time](../changes-up-to-db7e27c.md#since-d98578b) lists the changes of protocol, and what each does to availability.

## The crowd

[crowd.json](../../workloads/crowd.json) offers 20,000 claims, 1,000 updates and 300,000 lookups a second for a minute. Claims come first mostly in races of 300, then all alone, and then half in races of three. A quarter of the writes come from clients that connect for that one write.
Its four liars equivocate, forge, withhold, replay, erase, serve stale records and dawdle.

![Latency and rates in each second of the best of these runs](img/crowd.svg)

| | Commit | Claims | Updates | Lookups | Refused or unresolved |
|---|---|--:|--:|--:|---|
| **With four liars,** the aim | | 1,300 | 800 | 450 | 0.1% |
| | be6ddb1 | **1,359** | 577 | 325 | none |
| | cf7056a | 1,245 | **864** before the bell, and then 643 | 393 | none |
| | cef4379 | **collapse** | | | not reported |
| 24 of the 26 load machines reported in time | cef4379 | 1,105 | 528 | 329 | none |
| The run in the plot | cef4379 | 1,089 | 544 | 325 | none |
| **Without liars,** the aim | | 750 | 800 | 450 | 0.1% |
| | be6ddb1 | **774** | 374 | 299 | none |

**The collapse** began five seconds after the bell. One honest operator fell behind, and with four liars every honest one is in every quorum. The leader changed nine times, claims took more than 3 s until the load ended, and the run's time was over before its final lookups were, so it has no report.
[The journal](../overload-and-the-road.md#what-is-still-wrong) has what we know. The margin is thin in other ways too:

- **Without relays the crowd collapses at once**, since lookups and handshakes then share the operators' links.
- A lookup by a new client, which is one in a hundred, takes 1.1 to 1.3 s beside liars and 0.34 s without.
- A run in which every writer was a new client also collapsed. The load machines were full, and sent a million requests late, so it says little about the registry.

An operator's process used 3.0 to 3.5 cores and 1.5 GB, and its whole machine up to 4.9 cores. It took in about 42 MB/s, and sent 25 to 68. A write cost 16.5 to 16.7 kB between all operators with liars, and 15.8 kB without.

## Claims alone

[claims.json](../../workloads/claims.json) offers 20,000 claims a second for 36 s, and almost no lookups. These are three runs of each kind at e571a5e, in turn. Nothing was refused or unresolved.

| | Aim | This core | [CometBFT](../third-core.md#why-the-log-is-not-cometbft), one run | The second core (c153b5f) |
|---|--:|---|--:|---|
| **No liars:** claims | 800 | 729; **1,056**; **892** | 3,257 | 25,428; 23,069; 27,525 |
| updates | 450 | 354; 393; 436 | 3,233 | 6,064; 6,142; 5,669 |
| **Four liars:** claims | 1,400 | 1,044; 1,044; 1,097 | 3,128 | 28,836; 29,360; 29,229 |
| updates | 800 | 485; 489; 571 | 3,054 | 6,685; 7,373; 10,813 |

**Each miss is one site's.** In the second run one operator stood still for most of a second, and we do not know why. In the third, the host of São Paulo's operator took three of its eight cores, and the other twelve cities stayed under 800 ms.
In the last run with liars, one of the 13 load machines was stopped before it had reported.

The median claim takes 600 to 660 ms without liars, and 770 to 800 with them. An operator uses 115 µs of CPU for each claim, which is 2.3 cores at the peak. A claim takes 15.5 kB between all operators, and 15.7 kB with liars. Without liars it is bundled 1.002 times.

CometBFT ran on the same machines straight afterwards, with [settings](../ordered-log.md) that had been tuned on one machine at a lower rate. It seals nothing, and its four liars are only silent. The second core ran on others of the same kind, in turn with [an earlier build](third-core/first-runs) of this one, which took 762 to 856 ms, and 1,294 to 1,360 with liars.
The second core's figures leave out the 39 to 53% of claims that had no outcome. It also overloaded the load machines, and an earlier review [had measured 5.9 s](second-core.md#on-a-real-network) for it without liars.

## Two leaders die

[leader.json](../../workloads/leader.json) has 20,000 claims and 100,000 lookups a second. It kills the leader and its successor together, wipes one's disk, and starts both again 11 s later. This is one run, at be6ddb1.

![Latency and rates in each second](img/leader.svg)

The leader changed twice, and nothing was refused. Claims took 1,998 ms, where the aim is 5,000, and updates 839, where it is 1,300. While two operators were away, claims stayed at **1.0 to 1.4 s**, and the wiped one's return took them to 2 s again for a moment.

## Five operators pause

[blip.json](../../workloads/blip.json) freezes five operators for 5 s at that load, so that there is no quorum. The ordinary limits should hold again 3 s after they resume, and they did not.

| From 3 to 15 s after they resume | Claims | Refused | Updates | Changes of leader, in all |
|---|--:|--:|--:|--:|
| be6ddb1 | **6,750** | **12%** | **2,146** | 5 |
| cef4379 | **4,587** | **0.7%** | **1,343** | 2 |

## Too many claims

[overload.json](../../workloads/overload.json) offers 40,000 and then 100,000 claims a second, for 10 s each, between stretches at 20,000. Nobody lies. This is one run, at be6ddb1.

![Latency and rates in each second](img/overload.svg)

| | Aim | At 40,000 | At 100,000 |
|---|--:|--:|--:|
| Claims completed a second, in most seconds | | 23,000 to 25,000 | 20,000 to 29,000 |
| Changes of leader | 0 | 0 | 0 |
| Lookups | 450 | 284 | 288 |
| Updates | 800 | **856** | **1,581** |
| Seconds to recover | 5 | **7** | **12** |

The rest were refused, and 13% of the refusals came later than the second that is the aim.

## Under attack

[siege.json](../../workloads/siege.json) has 8,000 claims, 1,000 updates and 100,000 lookups a second. For 60 s, four liars and a mob play `delay`, `freeze`, `exhaust` and `steal` together, and a liar leads first.
The figures leave out the four cities whose clients' packets the thieves delay by 2 s. With those counted, updates and lookups take 7 to 8 s, and up to 1% of each are refused.

![Latency and rates in each second, at cef4379](img/siege.svg)

| | Aim | be6ddb1 | cf7056a | cef4379 |
|---|--:|--:|--:|--:|
| Claims | 4,000 | **26,738** | **17,825** | **26,738** |
| Claims refused, and unresolved | 1%, and none | **26%, 1.3%** | **13%**, under 0.1% | **17%, 0.9%** |
| Claims stolen | 0 | 0 | 0 | 0 |
| Updates | 2,500 | **5,472** | **4,980** | **5,767** |
| Updates of the names that the liars aim at | 2,500 | **6,259** | **4,358** | **5,800** |
| Lookups | 600 | **1,441** | **765** | **946** |
| Changes of leader | | 17 | 8 | 8 |
| Claims, 5 to 20 s after the attack | 1,300 | **2,637** | **3,276** | **4,227** |

An honest operator's memory stayed under 2 GB. [The journal](../overload-and-the-road.md#what-is-still-wrong) has the moves one by one, and the cause as far as we have found it.

Those runs are older than the fixes. Since then the siege has run only on one machine, at 3% of the load and with narrow links. At first the siege of one minute passed [`--outlast`](../../cmd/arklab/README.md#a-siege-on-one-machine) in two runs of two, with 53 to 54% of the claims refused. Before one of its cures it had passed in one run of three.
**The siege of three minutes passed in two runs of two** at 425f73b, after [two later cures](../bugs/siege.md#two-later-cures). It had failed before them. Those runs refused 52 and 53% of the claims, and each 2 of 5,400 updates, none of them a victim's. [The journal](../bugs/siege.md#after-the-cures) has those runs, and the causes. [In their last runs](../bugs/updates-refused-in-a-stall.md), the short siege passed five times of six, and the long one four times of four.

## Power cuts

On the smaller set of machines, at 02e050a, claims.json ran at a quarter of its load, with its liars, and with `arkcheck` recording beside it. All 13 operators lost power, one after another within seconds, and were started again. Soon afterwards the nine honest
ones did so once more. A power cut drops whatever had not been synced. Afterwards 139,540 names were looked up again, and **every certificate that a client had been given was honoured**. `arkcheck` found no promise broken, there or in a run of its own before, with two more such cuts.

Recovery was slow. After the first cut, claims were late for about 20 s, most of it after the operators were back, and the leader changed six times. In all, 17% of the claims were refused.

## At rest

When nobody writes, a shard makes a checkpoint every five seconds. Before the fixes, on five cores of one AMD EPYC machine an idle `ark dev`, which is 13 operators and their mirrors, used 0.15 to 0.16 cores, where the aim is a fifth of one.
Its directory stayed between 0.5 and 1.7 MB, and the first claim after a rest was no slower than the next. [The journal](../at-rest.md) says where a whole core used to go.

## Sizing

For 20,000 claims and 300,000 lookups a second, run **one shard, give an operator 8 cores, and put three [relays](../../docs/operating.md#mirrors-for-your-seat) of 4 to 6 cores in front of each seat**. [That held the full crowd](#the-crowd) beside four liars in four runs of five,
with 3.5 cores and 1.5 GB for the operator's process, and 1.5 cores more for the kernel. Without relays it collapsed. What ran out was the network, at about 120,000 packets a second, so choose machines that carry more.

Those runs began with a million names. The table is from an earlier core, with 13 clients, and has not been measured again under load. [At rest](../forty-million-names.md), this core took 4.0 to 4.9 GiB for 40 million names, and an import or an audit of them 7.4 GiB.

| | Plan on | Measured with 40 to 46 million names, on AMD EPYC virtual machines |
|---|---|---|
| Memory | 150 bytes a name, since the tree of names is in memory, and 2 GiB besides for each shard | 3.9 GiB after a start, and 5.7 to 6.4 GiB under that load |
| Disk | 450 bytes a version, more for large data; history is kept, so it never shrinks | 10.7 GB |
| CPU | more with writes; a shard's one loop gains little from more than 4 cores | 1.7 cores on average; 3 kept up with the peaks, and 2 did not |
| A restart | every name is hashed again | 18 s on 8 cores, and 49 s on 2 |
| An empty disk | the whole log is downloaded, and then indexed | live after 92 s, at 190 MB/s |

Reading 2 million small pages at a start took 4.3 s of processor, from the page cache. [separate-machines](../separate-machines.md) has the runs of the table.

## Not measured

On this core: 40 million names under load ([at rest they have run](../forty-million-names.md)), a run of five minutes, 2,000 updates a second, several shards on separate machines, lookups against the number of mirrors, an operator with a narrow uplink, and fewer than 8 cores. The way that names are stored has changed little, and
[the second core's figures](second-core.md#the-target-and-the-highest-rates) are the best guide to the first of those.
