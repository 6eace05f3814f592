# The road, relays and rest under faults

A reader who wrote none of the code listed what the documents promise, ran real processes under load while operators and mirrors failed, and judged what the clients sent and got back. It was done at e571a5e, and nothing in the system was changed.
**No run broke a promise of safety. Two promises of progress were broken**, and one overloaded run did not recover in time.
Findings 1, 2 and 4 have since been cured: `Inherit` is gone, a reader whose lookup has used half of its time dials the operators themselves, and the lab's links honour a deadline.

Everything ran on 16 cores of a shared virtual machine (AMD EPYC, 32 cores, a load average of 45 to 190), with up to five clusters at once. So the times say little about speed. No machine lost its power, and no packets were lost.

## The promises

[docs/testing.md](../docs/testing.md) has the list, and [the last check](fault-check-third-core.md) says how it was tried. No promise has been added since 49cbd4f, but these things now stand between a client and the old ones:

| What is new | What must still hold | Runs |
|---|---|---|
| Lanes share a road; clients shed writes and put them off | A refused write changes nothing, a saved one stays, and after an overload everything is answered again | overload, overload on two shards, a gang |
| A cheaper change of view, and a patience that outlasts an epoch | With nine honest operators in touch, writes and lookups complete | `arkcheck --aimed`, four leaders, overload |
| An idle registry rests | Dead leaders are replaced, wiped operators return, and the roster changes, with no writes to help | the two at rest |
| Relays are found in the roster | A client leaves a relay that is dead, silent or cut off from its operator, and comes to the operator. A liar's relay counts as that liar | those with mirrors |
| Mirrors fetch from upstream mirrors | An upstream is trusted for nothing, and a mirror that falls behind turns to the operators | upstreams, with honest ones only |
| Questions carry 12 bytes of a name's hash | Lookups are fresh or refused | all; but no two names shared a prefix |

## What was found

### 1. Four deaf leaders stopped all claims for 65 s

`arkcheck --aimed --seed 1 --liars ""` broke `progress`, which allows 60 s, in the episode "the next leaders hear only clients". Nine honest operators were in touch throughout. Meanwhile about 2 updates a second were saved, and a sixth of the lookups were refused.

Earlier episodes had killed leaders and wiped four, which made nine changes of view in 37 s, and raised the patience to 38.4 s. The four then rejoined. The new epoch used to begin with the plain patience, but since 0846c2a it inherits the count of changes.
Every 10 s takes one change back, even in a view that decides nothing, so each deaf leader lasted 10 to 20 s. With exactly nine operators able to complain, the most patient decides: three of them stood at 1.2 s, but the one that had never restarted stood at 19 to 38 s.

| | Longest wait for progress | For a recovery |
|---|--:|--:|
| The run that failed | over 60 s | 47 s |
| The same command twice more, to see how usual it is | 36 and 41 s | 45 and 43 s |
| The same with the call of `Inherit` taken out | 8.7 s | 26 s |

The simulator shows it every time, on a timely network with no liars. Some leaders go silent and come back, an operator is wiped and rejoins, and then four leaders in a row are silent. A claim then waits:

| Changes of view before the rejoin | 0 | 4 | 6 | 8 | 10 |
|---|--:|--:|--:|--:|--:|
| As the code is | 3.5 s | 10.9 s | 30 s | 39 s | 40 s |
| Without `Inherit` | 3.5 s | 2.1 s | 2.1 s | 3.4 s | 2.1 s |

`Inherit` only widens an older fault, which the last check found: changes of view add up although decisions were made between them, so they are no evidence of a slow network.

### 2. Mirrors that answer nothing keep a new client from reading

All 13 mirrors, each a seat's relay, were cut off from the operators for 25 s. They still shook hands and answered pings. The operators were well, and their ports were open. **115 of 206 lookups by new clients failed**, each after 10 s of tries, and 29 of the 30 in the first 5 s.
Clients that were already connected lost none. A busier run, with a cut of 12 s, lost 2 of 29. The threat model gives the attacker any number of mirrors, though not every seat's relay; mirrors that are not relays were not tried in this way.

By reading, a reader that needs another server races for any, and mirrors have a head start in every race. So it tries mirror after mirror, and its 5 s end before it reaches an operator.

Writes all had their outcomes, but took up to 13 s, and a new client's usually took 5 s for as long as the cut lasted. That is so too when each relay loses only its own operator.

### 3. An overload on two shards did not drain in time

With 26 operator processes short of CPU, the load sent 80% of its requests late. From 15 to 20 s after the overload, 5 of 141 claims and 993 of 1,401 updates still had no outcome. Most of those updates were left over from the overload, and were more than the narrow road carries.
A second run, on quieter cores, answered everything in that phase. That does not show that CPU was the only cause.

It has since been tried with real clients and operators on the simulated clock, where the processor is never short, and the links have no delay. On two shards with narrow lanes, 2,400 updates were sent at once to 4 operators: by one client, by eight during a blackout, and as chains of eight versions.
1,500 were sent to 13 operators. No call failed, and but for the blackout and the last 4 s, every 2 s saved at least 95% of what the road carries. So the roster's rates set how long a backlog lasts, and new updates share them.
`TestABacklogOfUpdatesDrainsAsFastAsTheRoadAllows` keeps that so. The first run's workload was not kept, so it has not been repeated.

### 4. A fault of the lab: a cut link ignores its deadline

On loopback, a connection that `wan.Network.Cut` has stalled does not honour a read deadline, unless it is also delayed. So in such a partition no server ever times a connection out, as it would on a real network.
That spoilt the first two runs in which relays were cut off, since they never noticed. In one, 3 lookups failed. In the other, 212 writes had no outcome, and hardly any was saved for 40 s.

Both were repeated with the same workload, seed and demands, on a lab whose links honour the deadline. The first still failed, as in finding 2, and the second passed. **That replacement has not been checked by another reader**, and the lab in the repository is unchanged.
The spoilt run does show that a client never goes past a relay that answers pings and swallows writes. The threat model counts such a seat among the liars.

## What was run

The last check's eight parts were repeated unchanged. Seven passed, and the eighth is finding 1.

A workload cannot name a mirror, so the new runs used an `arklab` that can also kill, wipe, pause and cut off mirrors. Each was judged by the lab's checker and by `arkcheck`, and had to answer every operation from 15 s after its last fault or overload at the latest.
Where only mirrors failed, and in the bursts that woke a registry at rest, every operation was demanded. The usual load was 400 lookups and 110 writes a second, with races, rival updates, transfers and new clients.

| Run | Faults | Result |
|---|---|---|
| Relays alone | all 13 killed, paused, cut off, and cut from their own operators; six wiped | **failed**: finding 2 |
| Mirrors cut off, for 25 s | | **failed**: finding 2 |
| Relays cut from their own operators, for 40 s | | passed |
| Upstreams: 26 mirrors, with world-wide delays | upstreams paused, killed, cut off and wiped, while operators were killed, paused, partitioned and wiped; a change of roster | passed |
| Four careless liars with relays | the nine honest relays killed, and then paused; a partition; all honest operators restarted | passed |
| A gang of three that steals and delays, with relays and narrow lanes | ten relays killed; a wipe, pauses and a change of roster | passed; nothing stolen |
| At rest, with short bursts between the faults | four leaders killed; pauses; a blackout; a partition; a wipe and a rollback; a change of roster | passed; no operation took over 2.9 s |
| At rest on two shards, with only lookups | the leader wiped, a rollback, a change of roster and a blackout | passed; returns took 2.7 s at most |
| Overload: twice the road's claims and six times its updates, through relays | three leaders killed, the fourth wiped and the fifth paused; a change of roster | passed; 43% of all operations were refused, and none was unresolved |
| Overload on two shards, with a lying leader | two killed, one wiped, eight restarted; a change of roster | **failed** once in two runs: finding 3 |
| Two shards with relays | three changes of roster, among crashes, a wipe and a partition; relays paused and killed | passed |
| Two random schedules, with 2 and 3 liars | operators and relays fail every few seconds; wipes or rollbacks, and a change of roster | passed; one claim took 27 s |

Six of these were run once more, with the same results: the two of finding 2 failed again, with 111 lookups and with one.

Rescues, wrong clocks, slow disks, lying upstreams and trials of a link were not part of this check.

## The check again, after the cures

Another reader who wrote none of the code repeated it at 563dfd3, on 24 cores of the same machine, at a load average of up to 230. **No run broke a promise of safety. Finding 1 is cured, finding 2 only in part, and its cure has done harm.**

| Run | Result |
|---|---|
| The last check's eight parts | All passed |
| `arkcheck --aimed --seed 1 --liars ""`, which both sets of runs contain | The longest waits were 19 and 6.2 s for progress, and 47 and 34 s for a recovery |
| The simulator's four silent leaders | The claim took 2.1 to 3.5 s. The check's own copy of this test no longer builds, since the repository has one of the same name, so the repository's was run |
| At rest; overload; four liars with relays; two shards with relays | Passed. The longest return took 8 s, and the longest change of roster 10.6 s |
| Overload on two shards | Passed, in its one run |
| Mirrors cut off, for 25 s | **Failed**: 5 of 2,560 lookups were refused, where 111 had been |
| Relays alone | **Failed**: 65 of 26,000 lookups were refused. All began between 4 and 16 s into the load, around the time when every relay was dead |

The two that failed were short of CPU, partly because the reader was compiling on the same cores. Their loads sent 35% and 27% of the requests late, and their operators changed view 6 and 5 times although none was harmed. In both, writes sent before the first fault took over 13 s.
To tell that cause from others, each was run once more on quiet cores. Neither then changed view or refused a lookup. That does not undo the failures. With the mirrors cut off, a lookup still took up to 6.5 s, which is more than one try, and a write up to 11.5 s.

### 5. A reader that tries the operators keeps its client from the relays

On the simulated clock, 13 operators had a relay each, and the operators' own ports swallowed clients' packets, as under a flood or behind a firewall. The relays were cut off for 3 s while ten new clients looked a name up. Every lookup was answered, and each client then made a claim.
**All ten claims were refused after 5 s, although every relay was well again.** Sent again, they were saved after 8.6 s in all. Without the cure of finding 2, or with `attempt.direct` never set, they took 39 to 73 ms.

The race for `bypassing` puts every unconnected seat's one attempt on the way to its operator, where a dial may take 5 s. Meanwhile the seat cannot be dialled through its relay. When that dial fails, `passOverRelay` looks at the seat's usual route, and has the operator dialled a second time.

### 6. Mirrors that hang up, or never shake hands, still keep a new client from reading

A reader tries the operators only while four servers are connected at once, and such mirrors can keep it below that. The table counts the lookups that failed, of ten by new clients on the simulated clock, with four healthy operators and mirrors that are not relays.

| The mirrors | 13, before the cure | 13, after | 48, before | 48, after |
|---|--:|--:|--:|--:|
| Stay connected and answer nothing | 10 | 0 | 10 | 0 |
| Answer nothing, and hang up after 0.9 s | 10 | 0 | 10 | **5** |
| Answer nothing, and hang up after 0.4 s | 9 | **1** | 10 | **5** |
| Take the connection and never shake hands | 0 | 0 | 10 | **10** |

## The reader's cure, a second time

Counting failed servers was the wrong measure. Mirrors that hang up are not counted, and a count of four was also too low: beside the crowd's careless liars, with 39 mirrors on one machine, it sent 57 of 393 new readers to the operators.
A reader now turns to the operators after 2.5 s with no answer at all, which 2 of those 393 did. All the kinds of mirror above then fail no lookup, and take 3 s at most.
The direct dial gets one second, and then the seat's relay is tried, so the claims that had been refused behind a firewall take half a second.

## The last check

A reader who wrote none of the code repeated the check at cd5c091, once, on 30 cores of the same machine. Its own runs took the load average to 150.
**No run broke a promise of safety. Fifteen of the sixteen parts passed, and the run with the mirrors cut off failed again. The second cure also fails two kinds of reader that the first had served.**

| Run | Result |
|---|---|
| The earlier check's eight parts | All passed. On two shards with changes of roster, 381 of 32,754 operations were refused and 17 were unresolved, none of them in the last phase |
| `arkcheck --aimed --seed 1 --liars ""`, which both sets of runs contain | The longest waits were 29 and 8.6 s for progress, and 41 and 55 s for a recovery. The 55 s followed the wipe of four leaders, who were killed as they returned |
| The simulator's four silent leaders | The claim took 2.1 to 3.5 s |
| Relays alone; at rest; overload; four liars with relays; two shards with relays | Passed. The longest return took 7.6 s, and the longest change of roster 5.5 s |
| Mirrors cut off, for 25 s | **Failed**: 94 of 2,560 lookups were refused, and 19 of them were new clients'. Every write that was owed had its outcome, after up to 20 s |

Of the 94, 73 began in the first 2 s of the cut, and none began after its first 12 s. In its last 12 s every lookup was answered, and a new client's took 2.7 s at the median and 4 s at most.
The run was short of CPU, since it shared 16 cores with two other clusters. Its load sent 31% of the requests late, and three times began nothing for about a second. Its operators changed view four times although none was harmed.
That may be the cause, but the record does not show that it is the only one, and the run was not repeated.

### 7. Any answer, and any pause, puts off the turn to the operators

The 2.5 s are counted for a whole shard. They begin again at every answer, and whenever a lookup begins while none is pending. The table counts the lookups that failed on the simulated clock, with four healthy operators and mirrors that are not relays.

| The reader | The mirrors | First cure, 13 or 48 mirrors | Second cure, 13 | Second cure, 48 |
|---|---|--:|--:|--:|
| Asks for one name only | withhold that name | 0 of 5 | 0 of 5 | 0 of 5 |
| Also asks for another name twice a second | withhold that name, and answer the other | 0 of 5 | **5 of 5** | **5 of 5** |
| Asks every 3 s, with a deadline of 2 s | answer nothing | 1 of 10 | **10 of 10** | **10 of 10** |
| Asks again 0.1 s after each failure, with a deadline of 2 s | answer nothing | the first | the first 3 | **all 10** |

The second row breaks the promise that nobody can freeze a name, since the attacker may have any number of mirrors. The last two matter because 2 s is the DNS gateway's default deadline, though the gateway itself was not tried.

A trial cure also turned to the operators once the oldest pending lookup was 2.5 s old, and kept the clock running after a lookup had failed. The second row then lost no lookup, and the last two lost one each. How many more readers that sends to the operators under load was not measured, and it is not in the repository.

## The reader's cure, a third time

One clock for the whole shard was the wrong measure too. The rule (9a63be5) is now about each lookup: one that has used half of its own time sends the reader to the operators, once a second at most. No row of the last table then loses a lookup.
Beside the crowd's careless liars, on one machine, 1 of 393 new readers turned to the operators.

The author ran the sixteen parts once more at that commit, unchanged, and all passed. The margin is small: with the mirrors cut off, on starved cores, the longest lookup took 10.5 s with its retries. The longest wait for progress was 14 s, and for a recovery 53 s.
Nobody else has read this last cure or its two new tests, both of which fail on the cure before. No test fails if a reader turns to the operators too soon, and a lookup with a deadline under half a second never does.
