# A user's check of protocol 5

A tester, a model that had written none of the code, upgraded a registry from 95d457b7, installed the release, and used its new parts together. It ran the real programs as separate processes, with 13 operators on three cores of a busy machine, from 4f81694b on.

## What it found

| Find | Kind | Outcome |
|---|---|---|
| [`ark pin --job` said "Saved" and left the old key in force](bugs/job-takes-two-pins-for-one.md) | wrong answer | fixed |
| [A name server in a Go program's draft passed to a stranger](bugs/drafted-server-passes-to-a-stranger.md) | wrong answer | fixed |
| [An EPP create with a server in a .ark name waited for a checkpoint](#the-worst-gap) | delay | fixed |
| [After a kill during its start, an EPP gateway made a copy that did not open](bugs/epp-copy-has-no-manifest.md) | outage | fixed |
| `ark status` told an upgraded registry of revision 1 to amend to 2, and not to 3 | wrong advice | fixed |
| `ark browse --uninstall` left an empty `prefs.js` in a Firefox profile that had none | small | fixed |
| `TestUpgrade` did not wait for the gateways that it killed | a test's race | fixed; [see below](#testupgrade-under-load) |

## The upgrade

95d457b7 made a rationed registry of two shards, a mirror, a sponsor's books, an EPP store with locks, holds, codes and messages, and seven owners' homes. When it stopped, three bulk jobs had been killed half way, an EPP create had no outcome, and six writers were in the middle of claims, edits and releases.

| Stopped by | The amendment came | Result |
|---|---|---|
| SIGKILL | before the pending writes were finished | nothing lost, at 4f81694b and at ccecfada |
| SIGTERM | after them | nothing lost |

In each run the new operators were killed three times as they started, and the EPP gateway six times. Every confirmed write was in its history, each pending one was made once, and no operator needed a vouch. EPP's replies were as before, but for `exDate`. The sponsor's bill was the same before and after, in the two runs whose figures were kept.
Other runs upgraded directories of `ark dev`. The DNSSEC key stayed, a killed `ark updates` went on, and seven replies of HTTP and RDAP had lost no member. Pending claims of released names, which the amendment makes invalid, were dropped and made again by the same commands.

| Of 95d457b7 | Against this release |
|---|---|
| The five pages whose commands run as tests | Three pass unchanged. Two differ in one message each. |
| Its 35 script tests | 23 pass unchanged. The other 12 stop at a change that the changelog lists, a reworded message, a file inside the home, or a metric of today's alerts. They were not run beyond that point. |
| Its Go, JavaScript and Python programs | They run unchanged. |

## Installing

`make release` built all eight files. The `ark` in the Debian package and in the Linux archive claimed, updated, transferred, looked up and verified. The package was unpacked, and not installed.
The three libraries were installed from a git URL, with `go get`, `npm install` and `pip install`. PyPI could not be reached, so pip used the system's dependencies.

## What held

| Tried | Result |
|---|---|
| Twelve commands in a row with one `--job`, over three tenures of a name, from two homes at once, with SIGKILL at random and old commands run again | In 560 steps with 797 kills, each change was made once, and each run was told its version. |
| A mirror of 95d457b7, killed four times at random during its first starts | It served a stored name in all 35 tries. |
| Six Go calls that claim one released name at once, 20 times | One winner each time |
| Ways to revive a lapsed name server: another spelling or TTL, `TYPE2`, a bulk round trip, a draft, a transfer, a manager, `ark protect`, the page, and EPP's holds, codes and plans | None did. |
| 201,400 texts, mutated from the tests, through the parsers of both releases | An owner's records, their export and their references were the same for all. With a manager 75 differed. The six that were read were listed changes. |
| `ark browse` with aliases, wildcards, a change of key, a manager's pins, and released and reclaimed names | It opened only the pinned server. |
| Markup and control characters in records, contacts, statuses and a key's file name | They stayed text in the page, RDAP, EPP and the terminal. |
| Zone files, lists, keys, drafts, certificates, genesis files and configurations as people save them | None was misread. A certificate with spaces at its lines' ends is called damaged, as the protocol asks, and a key file whose lines end in a lone CR is refused. |

## Times

These are seconds, each from one run or the median of a few, on loopback. The cores were shared with the operators, so only the growth counts.

| Call | Small | Large |
|---|---|---|
| `ark bulk claim`, `set`, `lookup` | 2.3, 1.8, 0.2 for 1,000 | 11, 14, 1.5 for 10,000 |
| `ark history` | 0.06 for 100 versions | 0.74 for 3,000 |
| `ark add`, `ark lookup` | 0.09, 0.04 after 100 versions | 0.06, 0.03 after 3,000 |
| `ark release` | 0.36 with 1,000 names in the home | 1.4 with 11,000; its search for dependants stops after 2 s |
| Go's `LookupAll` | 0.06 for 100 | 0.21 for 10,000 |
| JavaScript's `lookupAll` | 0.37 for 100 | 2.7 for 10,000 |
| JavaScript's `claim`, many at once | 0.6 for 10 | 14 for 400 |
| Python's `lookup_all` | 0.11 for 100 | 1.7 for 10,000 |
| HTTP's history, RDAP | 0.03, 0.03 after 100 versions | 0.03, 0.03 after 3,000 |
| EPP `update`, `info`, `delete` | 0.08, 0.02, 0.13 with 10 domains | 0.04, 0.02, 0.07 with 6,000 |
| A dynamic update | 0.06 for 1 record | 0.08 for 80 |

Nothing grew faster than its job. JavaScript makes only about 30 claims a second, since one thread does all their curve arithmetic in script. That was not profiled, and is left.

### The worst gap

An EPP create took five times as long if its name server lay in a .ark name, as a registrar's own usually does. The gateway hid that name as if it might be free, and a private lookup of a list waits for the next checkpoint whenever a claim has just been saved.
It now looks a name up in the open if that serves one of its domains already, which the ledger shows to all.

| Median of eight creates in a row, in three alternating runs | Before | After |
|---|---|---|
| A server in the registrar's own name | 0.57, 0.56, 0.55 | 0.11, 0.12, 0.11 |
| A server in somebody else's | 0.55, 0.54, 0.54 | 0.17, 0.10, 0.13 |
| A server outside .ark, which the change does not touch | 0.10, 0.11, 0.10 | 0.13, 0.13, 0.14 |

## TestUpgrade under load

It had failed once on an overloaded machine, and the log was not kept. Load alone did not bring that back: all six cases at once on three cores passed three times beside 12 busy loops, and once beside 60.
It then failed in a run of the whole suite, whose log led to [a fault of the EPP gateway](bugs/epp-copy-has-no-manifest.md). That needs a kill at one step of a start. The first failure may have been the same, but nothing shows that.

Reading had found another race. `timeout -s KILL` kills itself too, so the script went on while the killed gateway could still hold its store's lock. The lock was still held in 4 of 15 tries, and in none with `--foreground`, which the script now gives. No start was seen to fail for it.
