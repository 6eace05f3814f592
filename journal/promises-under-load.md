# The promises of protocol 5, and a record of them under load

A tester, a model that wrote none of the code, listed what has changed in the promises since 95d457b7. It then recorded what clients sent and got back while real processes failed, and held the record against the promises.

**Within the promises, no saved write was lost and no answer was wrong.** One bug was found, in the bills, and is fixed. Beside four determined liars, a power cut under a full load left claims unserved for over a minute in one of two runs.

## The promises

The numbers are those of [the list](../cmd/arkcheck/promises.md). The brief's four are P1 to P11, and their words have not changed. [The wide check's manual](../cmd/arkcheck/README.md#how-each-promise-is-judged) says what judges each number.
The tables below come from reading every change to the README and docs/ since 95d457b7. "Record" is the check on this page.

### Weaker

[The changelog](../CHANGELOG.md#what-is-weaker-than-in-95d457b7) has each of these, with what users gain. It lacked those marked †, in whole or in part, until this reading.

| Promise | Now | Checked by |
|---|---|---|
| P3, P54 | A rescue reserves no version that it cannot prove, and a lost write does not come back by itself | record, wide |
| P7, P11 | An answer that is marked as not fresh can be false just after a change of key | the client's tests |
| P15, P37, P45 † | Daily budgets cap writes, a busy address gets one share, and a mob can make an owner wait | simulator |
| P17 † | A newcomer votes once it has the live records, so only five honest operators need hold the history | tests of bases |
| P24, P27, P89 † | A plain claim that is run again retakes a released name. Retired keys can get a claim that they can replay. A row that is changed back is not written | wide, in part |
| P30, P6 † | Votes of two lives are no evidence, and a key that runs twice may vouch for a stale answer after its twin has rejoined | model, simulator |
| P38 † | Go's `Lookup` may take ten seconds, and not five, since it hides a free name | record |
| P41, P44 | A leader may stay for 9.6 s while votes are slow. Liars can slow a rejoin | simulator |
| P56, P58 † | A delegation fails while its server's name has no proof | the gateway's tests |
| P64 † | One server at a time holds a secret, and a refused first update makes a version | wide |
| P84 | A plain claim of a name that was released seconds before misses that draw | none here |
| P88 † | Losers are not billed, bills are public, a rescue can leave claims unbilled, and a new quota starts with less | record, wide |
| P90 | EPP's `delete` can miss a new name server | the gateway's tests |
| Relays † | A warrant renews itself, so a stolen relay lasts until it is revoked | none here |
| Sizing † | A landrush takes 14 cores, and not 10. The slowest updates take longer beside some liars | benchmark |

### Stronger or new

| Promise | Now | Checked by |
|---|---|---|
| P22, P26 | A loser is shown the newest record, outside draws | record |
| P24, P75 | A request has an id, so `--job` makes a write once, from any machine | wide; the record, for repeats of a record |
| P29, P78 | A claim hides a released name, and Go's lookups hide a free one | wide |
| P54 | One honest signer's disk keeps a write, and liars' surveys add and contest nothing | record, wide |
| P88 | All operators certify every bill, so no crash or lost disk changes one | record, wide |
| P92 | A rejoin ends no epoch | simulator; the record has liars who keep asking for one |
| P41, P73 | A silent leader costs about 0.65 s, and a late one 125 ms | simulator. The wide check still allows 1.2 s and 250 ms |
| P69, P87 | An audit notices a second history, and no mirror can hide a key's name | the commands' tests |
| New | Delegations lapse with their target. Dates are proven. The ledger grows by 83 GB a day at most. Later upgrades stop nothing. EPP loses nothing with one disk. `ark browse` opens only a server with the owner's key. `ark protect`, alerts and witnesses do as their pages say | each feature's own tests, and not the record |

**Withdrawn:** that `ark renew` puts back what a rescue left out, and that a home writes nothing to such a name until then. Also the freezing of disputed versions, the rationing of rejoins, and billing a repeat once by sealing it alike.

## The record

    experiments/soak/check SEED DIRECTORY

[The harness](../experiments/soak/README.md) runs the unchanged programs on 7 cores of an AMD EPYC. Clients use the Go library, the command line, HTTP, RDAP and DNS.
Each fresh answer is held against the newest version that anybody had been shown when it was asked for. At the end a new client reads the whole ledger, and every record that was ever shown must be in it, with its owner's signatures.
That judges P1 to P7, P9, P10, P17, P18, P21 to P26, P28 to P31, P33, P36, P38, P43, P44, P51, P54, P56, P60, P61, P63, P67, P69, P77, P79, P80, P87 and P88.

### The checker can fail

| Trial | Verdict |
|---|---|
| Eleven falsehoods in the record: a fork, a lost write, a refused write that is saved, a stale lookup, an old first answer, an answer in an outage, a theft, a gap in the feed, and a wrong DNS answer, command and bill | Each was reported once, and nothing else was |
| Five liars who equivocate | Two records for one version, within 2 s |
| An `ark` that does not sync its files, and a power cut | The registry did not come back |

### The runs

A fault counts once, however many machines it hits. Saved writes include the repeats of saved ones.

| Commit | Plan, seed | Calls | Saved | Faults | Verdict |
|---|---|--:|--:|---|---|
| 4f81694b | `overload`, 7102 | 164,381 | 36,089 | a power cut of all | **P10 and the bills are broken** |
| cdeab318 | like `liars`, 7104 | 155,853 | 91,074 | 13 power cuts, 2 wipes, 2 restores, 3 kills and pauses, 3 partitions, 2 rescues | passes; 84,524 claims, all billed once |
| 9ab2a627 | `rush`, 7110 | 418,097 | 334,237 | 5 power cuts, 4 wipes, a restore, 4 kills, a partition, a rescue | passes |
| | `world`, 7110 | 29,021 | 20,730 | 2 power cuts, a wipe, a restore, a pause, a rescue | one false alarm; 23,632 billed once |
| | `liars`, 7110 | 73,723 | 49,293 | 3 power cuts, a wipe, 2 restores, a kill, a partition, a rescue | passes; 42,835 billed once |
| | `shards`, 7110 | 152,009 | 122,613 | 5 power cuts, 4 wipes, a restore, 4 kills and pauses, a full and a slow disk, 3 amendments, a rescue | passes |
| | `rescues`, 7113 | 59,607 | 45,223 | 4 power cuts, 3 wipes, 2 partitions, 3 rescues | passes; 37,698 billed once |
| | as the hour turns, 7115 | 19,274 | 7,990 | a power cut, a wipe, a rescue | passes; 9,612 billed once |
| ccecfada | `draws`, 7120 | 57,310 | 20,960 | 4 power cuts, 2 wipes, a restore, a rescue | two false alarms; 35,014 billed once |
| ce0833b0 | `rush`, 7196 | 389,038 | 312,585 | 3 power cuts, 4 wipes, 4 restores, a kill, 2 partitions, a rescue | passes |
| | `world`, 7196 | 38,659 | 26,650 | 2 power cuts, a wipe, a restore, a pause, a rescue | passes; 28,682 billed once |
| | `liars`, 7196 | 82,681 | 57,344 | 6 power cuts, a wipe, a restore, a pause, a partition, a rescue | passes; 49,750 billed once |
| | `shards`, 7196 | 143,900 | 99,483 | 8 power cuts, 2 wipes, a restore, 4 kills and pauses, a full disk, a partition, a rescue | passes |
| | `rescues`, 7196 | 68,305 | 46,568 | 4 power cuts, 3 wipes, 2 partitions, 3 rescues | passes; 110 of 39,355 claims are unbilled, which is allowed for the 6,921 writes that were handed in |
| | `draws`, 7196 | 43,404 | 23,494 | 5 power cuts, a wipe, a restore, 4 kills and pauses, a rescue | passes; 24,199 billed once |
| | `overload`, 7196 | 78,498 | 46,815 | a power cut of all | passes, after 76 s; 52,806 billed once |
| 23073959, the final code | `rush`, 7226 | 375,365 | 291,976 | 8 power cuts, 3 wipes, a restore, 3 partitions, a rescue | passes |
| | `world`, 7226 | 69,200 | 34,005 | 2 power cuts, a wipe, a restore, a pause, a rescue | passes, slowly; 38,456 billed once |
| | `liars`, 7226 | 100,614 | 60,651 | 3 power cuts, a wipe, 2 restores, a kill, 2 partitions, a rescue | passes; 54,772 billed once |

That is 2,518,939 calls and 1,727,780 saved writes in 19 runs. `planted` also passed on ce0833b0 and on the final code.

In the last run of `world`, every client was served only 109 s after the first faults, where the first run took 26 s. About half of the claims had no outcome meanwhile. Claims were slow before any fault, and the whole test suite was running on the machine's other cores. No control was run, so the cause is not shown.

### What failed, and why

**The bills lacked the liars' own claims.** [That was a bug](bugs/untagged-claims-unbilled.md), which no earlier check had the right liars for.

**`overload` broke P10.** After a power cut of all, beside four determined liars and world-wide delays, six clients had no claim or private lookup served within 60 s. Almost no claim was saved for 60 s, and the last client was served after 160 s.
It offers about 690 claims a second, and by arithmetic the honest lanes carry 710, so a backlog hardly drains. The cores were full too, and the harness's own delaying of packets took one of them.
With the same seed and no delays, every client was served after 57 s. With the delays and 200 names a second, it took 77 s, and no step took 60 s.
So this is the known issue [determined-liars](bugs/determined-liars.md), which [security.md](../docs/security.md#promises) excepts. The plan is kept, with the same load and limits. `world` was written afterwards, with a load that these cores can carry.
`overload` passed its one later run, on later code and with another seed. No change was aimed at it, so that does not show it to be cured.

**One DNS answer was called wrong, and was right.** A liar had claimed a released name, and the load later sent that record again. The checker took that for its first sending, and so for later than the answer. It no longer counts a repeat as a sending, which also keeps a thief's record from passing for an owner's.

**A rescue with `--despite-newer-checkpoint` lost claims, as the manual says that it may.** Only liars had the newest ledger, and withheld it. Without the flag the plan refused.
With it, all 3,898 writes whose certificates were handed in were kept. Six names that readers had seen, and whose owners had no certificate yet, were missing for a time or for good, and 76 claims were on no bill.
A first try lost more, because the harness had left out the certificates that come by way of a checkpoint.

**In `draws`, two runs of `ark claim` were called late**, at 51 and 75 s. [The manual](../docs/launch.md) gives a claim three minutes more in a draw, and the checker now does too, in that plan alone. Beside liars who feign an absence, claims waited 30 s after the rescue.

**Two claims returned 3.1 s after their deadlines**, in a first run that a bug of the harness then ended. They were timed after the checker's own locks, with 20,000 calls waiting, which is the likely cause. A write is now timed as it returns, against the same limit, and none has been late since.

### What a power cut costs

After the vouches, fresh lookups wait until nine operators have rejoined. That took four to seven checkpoints, which were 13 to 29 s on these full cores, and 52 s in `overload`. Writes came back within two seconds, except beside both determined liars and world-wide delays.
A rescue of 244,000 names took under a minute from the first halt, with one machine doing all 13 parties' work in turn.

## What the record does not judge

- **Speed.** The cores were full, so the only limits are a call's deadline and the minute for each step after a fault. With world-wide delays it carried hundreds of writes a second, and thousands only without.
- **Determined liars at the full rate, or with their mob.** Their lanes were 4 to 10% of the default, and they had no other addresses and no control of the clients' network.
- **Which operator signed what, and when.** P2, and that a restored operator casts no early vote, show only by their effects. Certificates are verified by the client library, while arkcheck has a verifier of its own.
- Who wins a draw, changes of key, wrong clocks, upgrades, bases, daily budgets, EPP, dynamic updates, zone transfers, bulk jobs, the page, the proxy, JavaScript and Python.
- Torn sectors, a disk that lies about a sync, file systems other than ext4, and a run of hours.
