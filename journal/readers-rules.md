# The reader's rules

**The problem.** On separate machines, 61% of the lookups were refused once the log had stalled in `bad-leader.json`, though a lookup needs no log. In `siege.json` 1.9% were. And a review had found that nobody could say which of the reader's rules for choosing a server were still needed.

## Why lookups failed

**Most of the 61% was the load generator.** It had run out of sockets and processor, and sent 61% of its requests late. With 2% of newcomers in place of 25%, the log stalled just the same, and 2.7% were refused. Two faults of the reader were behind the rest, as far as tests can show.

**A name that waits for a write counted against its server.** No server can answer for a name whose update some operator has endorsed and none has certified, and in a stall the popular names are like that for seconds. A mirror gives up on one after 3 s. The reader took that refusal as it takes any other:
it left the server alone for all names, forgot its record, and asked again elsewhere, for which it spent no credit. Each server refused in turn, so the reader ended up with the operators. A late answer also spoilt the server's average.

The missing fact was whether a server has answered a later ask. If it has, what is still open is held up by its names, so neither its refusal nor its lateness counts. A censor gains nothing, since it is banned when another server answers for the name.

[The test](../client/stalled_log_test.go) has a stalled log, statements that take 150 ms, and one name that nobody can answer, which a tenth of the lookups are for. These are single runs of 10 s on the simulated clock.

| | 1,000 a second, before | After | 40 a second, before | After |
|---|--:|--:|--:|--:|
| The other names' p99, ms | 401 | 194 | 163 | 150 |
| Times that each of those was asked for | 1.16 | 1.01 | 1.24 | 1.24 |
| Times that the held name was, for each lookup | 4.7 | 4.6 | 11.9 | 9.3 |
| Names asked of operators, for each lookup of any name | 0.65 | 0.26 | 1.29 | 0.82 |

A held name still goes to the panel of five. A reader cannot tell it from a censored one, and a mirror's word would not do, since a censor could give that whenever its victim is updated. So that much is the price of the promise.

**A full operator behind relays counted as an overloaded registry.** With the first cure, the siege refused no lookup outside the thieves' cities, where it had refused 3,135, though on quicker machines. Inside them it still refused 55,000 as overloaded, and only four relays and one operator had refused anything.
Readers whom the thieves delay dial the panel, at the operators' own addresses, where the mob holds the places. After five such refusals a reader shed every lookup that was 0.9 s old, while its relay was about to answer. [A test](../client/appeal_test.go) of that lost 80 to 144 lookups of 200, and now loses none.
That this was the siege's cause is inferred, and has yet to be seen on separate machines.

## One record, and fewer rules

[health.go](../client/internal/read/health.go) now has all that a reader knows of a server, with five named states, and is told the time. Each rule then got [a switch](../experiments/read-rules/without.patch).

The workloads are [shortened](../experiments/read-rules), and ran once each on the simulated clock, with no standalone mirrors. `siege-reads` and `heist-reads` have no claims and no mob, and ran at a scale of 0.01. `readers` ran with `-scale 0.05 -link 6`. A run took 2 to 5 minutes of processor, so not every rule met every workload.
Figures are the p99 in the attack, in ms. Only about 150 lookups are newcomers'.

| Left out | `siege-reads`: all, victims, newcomers | `heist-reads` | `readers`: refused, of 90,000 |
|---|---|---|---|
| nothing | 451, 537, 528 | 287, 305, 340 | 5,866; and again 15,432 |
| the hedge without credit, and the ban on mirrors that refused a name | 440, 451, 463 | | 15,728 |
| bans that grow fourfold | 442, 479, 514 | | 5,058 |
| dialling one more server beside a slow favourite | 444, 490, 672 | | |
| all four of those | 494, **647**, 494 | 299, 350, 340 | 17,150 |
| asking a second server as soon as a new reader has one | 481, 463, **847** | | |
| those five, probing all servers at once, and the trial for callers who gave up | **614, 651, 852** | | |

`readers` has two outcomes even with every rule, so it told nothing apart. The whole `siege`, with its claims and its mob, gave 2,294, 2,916 and 451 with every rule, and 2,327, 2,949 and 848 without the seven.

| Rule | Verdict |
|---|---|
| The hedge without credit | **Removed.** The panel needs no credit either, and the test of a mirror that puts a reader in debt passes without it |
| The ban on mirrors that refused a name which the panel answered | **Removed.** A refusal already costs a mirror its record, and the trial gives the operators one. The tests of 39 mirrors that refuse in turn pass without it |
| Bans that grow | **Removed.** It changed nothing alone |
| One more server beside a slow favourite | Kept. The victims did worse in both runs that had neither this nor growing bans, so one of the two is needed, and this is the shorter. No workload ran with just the three removals together |
| A new reader's second server | Kept. Newcomers' p99 was about 850 ms in all three runs without it |
| The trial for callers who gave up | Kept. No test had needed it, and I nearly removed it. A reader behind silent relays, whose callers cancel after 400 ms, fails 2 lookups of 20 with it and all without. That is now [a test](../client/short_deadline_test.go) |
| A challenger in each race | Kept. Without it and seven others, a reader whose mirrors had failed it stayed with an operator, in the one test that failed |
| Probing all servers at once | Kept, and not tried alone. It is for neighbours that fail together, which these workloads lack |
| Bans as such, the panel after a quarter of the time, shedding late lookups, and the probe | Kept, and not tried. Each has a test of the attack that it answers |

The review had hoped to remove 1,200 lines from the client as a whole. This part of it grew by about 100, with the two cures and the new files' comments.
