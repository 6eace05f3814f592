# Fresh reads

**The problem.** A certificate shows that a record is authentic, not that it is the newest. For that, 9 operators must
speak after the read began. One signature for each lookup is out of reach: at about 25 µs to sign and 45 µs or more to
verify, 300,000 lookups a second would need some 220 cores (calculated). And whoever relays the answer may lie, stall or
leave names out, while the limit on p99 is 400 ms and the network alone takes 290: there is no time to ask twice.

**The choice.** A client puts the lookups of a moment in one *ask*, under one nonce. A mirror puts the asks of a moment in
one *question*, and each operator signs one *statement* for all of it. The code is `client/reads.go`, `client/choose.go`
and `internal/server/mirror/question.go`.

## Measurements

`arklab bench` on `steady.json` cut to 12 s, with `--wan wan.json` and its 4 liars, every answer verified. 32 vCPUs of an
Intel Xeon (model 207), 128 GiB, **shared with other work at a load average of 40 to 130**, so small differences mean
nothing. Every run is listed; none had a violation or a refused lookup. Each loser is commit 7a9a2b4 with the one constant
named changed, run alternately with it.

| At 30,000 lookups/s | p99, ms | cores of the load generator |
|---|---|---|
| as built | 301, 291, 320 | 1.8, 2.1, 1.7 |
| gather for 2 ms, not 10 (`pace.longestPause`) | 422, 533 | 3.7, 2.5 |
| fetch no certificates; wait for the checkpoint (`maxWantsPerSeat = 0`) | 754, 2,040 | 2.3, 1.6 |
| no races (`racers = 1`) | 307, 311 | 1.9, 1.7 |

| Clients start cold, without the benchmark's warm-up lookups | p99 of the first second | of the run |
|---|---|---|
| race three servers | 283, 365 | 412, 317 |
| ask only the nearest | 815, 885 | 342, 436 |

| Higher rates | p50 | p99 | max | cores: operators, load |
|---|---|---|---|---|
| 60,000/s with 4 standalone mirrors (377755b) | 209 | 285 | 588 | 10.7, 2.8; mirrors 2.0 |
| 150,000/s, just before 377755b; load average 92 | 356 | **6,029** | 8,987 | 10.0, 3.6 |
| 150,000/s (377755b); load average 65 | 210 | 285 | 618 | 13.7, 4.7 |
| 300,000/s (377755b); load average 42 | 218 | 381 | 974 | 14.0, 6.6 |

The bad run got less CPU than it needed. It also led to a real flaw, described last under "Choosing a mirror"; how much
of the 6 s was due to which is not known. In its profile the client spent 15% on name paths, 19% on operators'
signatures and 12% on decoding.

## What follows from them

**Gather by load.** The pause after a batch is 2 ms for each request in it, up to 10. A lone lookup leaves at once. Under
load the signatures are a fixed cost for each question, and shorter pauses only bought more of them.

**Fetch certificates.** Popular names are also the ones being written, so more than 1% of lookups meet an exception, and
waiting for the checkpoint sets the p99. The mirror asks whoever first lists the exception. If the name is still held up
at 9 statements, it asks the two operators who answered this question first, and within 100 ms the first five. That needs
no record of who is fast or reliable. An operator may have 256 exceptions outstanding, each for 3 s, and gets back
those that come true, which bounds what inventing them costs. True ones were unbounded at first, and on one-core operators
building their certificates starved the checkpoint that would have made them needless. Now a mirror stops asking once it
holds 4,096 records that its ledger lacks. That bound is tested, but its effect on such operators has not been measured.

**Choosing a mirror.** One rule covers the silent, the slow and the censor: a server is banned when a name that it still
owes was answered by another long ago. A timeout alone would punish an honest mirror that waits for an undecided write, or
everyone during a stall. Bans start at 2 s (32 s for an answer that does not verify) and [grow fourfold once](bugs/siege.md#two-later-cures). Servers are ranked
only by races, run at the same moment: for every name at first, and then for one name a second. Races pay only at a cold
start, as the second table shows. Asking twice draws on an allowance that refills at a tenth of the traffic, so overload is
not multiplied. Two first attempts were wrong. Asking again after a *refusal* drew on the allowance too, so one mirror that
kept refusing could have drained it and had lookups refused. And with the allowance empty, a silent server was not left.

**A write that has left the client is never "refused" for a passing reason.** Even if all 13 say "overloaded", one of them
may be lying, and its vote makes the others take the record up. So 5 such refusals end the wait at once, but as "outcome
unknown, overloaded, retry in …". For the next 100 ms new writes of that kind are not sent, and those are truly refused.

## Failover and overload (e8d7f75)

On separate machines, pausing four operators gave a p99 of 1.1 to 1.7 s for two seconds, and a one-core mirror that was
offered too much completed a fifth of what it could. Below, everything shares 8 cores of the machine above, at a load average
of 20 to 45, with `--wan wan.json`. "Before" was built ten minutes earlier, so the operators' code differs a little too.

| Lookup p99 in ms: worst second (whole run of 6 or 8 s) | before | after |
|---|---|---|
| 30,000/s, operators 0-3 paused | 1,245 (926); 1,335 (950) | 713 (598)\*; 766 (590) |
| 30,000/s, operators 0-3 killed | 623 (371) | 500 (367) |
| 30,000/s, 4 liars from time 0 | 623 (453) | 590 (348) |
| 60,000/s, 4 killed and a fifth paused for 0.75 s | 1,597 (1,204); 1,638 (1,204) | 1,024 (913)\*; 1,036 (930)\*; 1,073 (950) |
| the same at 100,000/s, the generator short of CPU | 1,376 (1,057) | **1,434 (1,212)**\* |
| 90,000/s, 2,000 writes/s, 4 liars, all short of CPU | 10,682 (10,224); 9,896 (9,568) | 664 (623); 1,212 (938) |

| One mirror on a quarter of a core, `--one-mirror` | before | after |
|---|---|---|
| highest step with under 0.1% refused | 15,000/s | 30,000/s |
| of 75,000/s offered for 8 s, completed (retries included) | 3,100/s | 37,400/s\*; 45,500/s |
| p50 of those, with the benchmark's 2 s of retries | 3.5 s | 1.1 s |
| back at 15,000/s, p50 is normal | not within 5 s | in 2 s |

\* before the last refinements in that commit.

**The guess was that silence is noticed too late. It is not:** an ask is overdue about 100 ms after its answer should have come,
so a ping with each ask would gain little, and would not expose a liar who answers pings. The time went on what came next. New
asks kept going to the silent server, and the old ones went to its neighbours, which were paused too, one timeout each. Now a
server ranks last for as long as it has an overdue ask, and the first such ask makes the client probe everyone (at most once a
second) and use only those who reply. The nearest that is alive replies first.

**The client fed the collapse.** It asked a late server again for the same names. When the first answer came, the second ask looked
outrun, so it banned the server, threw away all its asks and sent them anew, free of the allowance. Now nobody is asked for what
it still owes, only *another* server's answer can outrun it, and one that was asked later gets as long as the other took.

**A mirror sheds by lateness.** Proving is 60% of its work, so a question takes one of a few turns to be proved *before* it is sent.
Asks that get no turn in 50 ms are refused, at almost no cost, unless their source has at most 16 names under way. No throttle
like the writes' was needed: a refused client stays away for 50 ms, and if it has nobody else it refuses its callers itself.

## What is left

- A mirror that behaves and then turns costs its clients one timeout and a second trip. The benchmark's liars do that at
  time 0, and the first second's p99 is 580 ms (836 at 300,000/s).
- A mirror can delay a minority of names for about as long as asking another takes (some 750 ms), and not be banned.
- What is under way at a mirror when it falls silent, some 350 ms of its clients' lookups, still takes 500 to 800 ms.
- When the whole registry stalls, clients cannot tell that from a bad mirror, and ask twice until their allowance is spent.
- Shedding by lateness treats alike all sources with more than 16 names under way.
- An ask shows the mirror, and the operators, the hashes of the names in it. That is why `Claim` does not look up first.
  A claim on a *released* name does reveal it one round trip early, since version 1 is tried first.
