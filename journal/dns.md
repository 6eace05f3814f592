# The DNS gateway

**The problem.** Answer ordinary resolvers 50,000 times a second, each time from a fresh proof, with data that owners
write and nobody has checked.

[dns-speed.md](dns-speed.md) has the later work on speed, and the command that replaced `bench.sh`.

## Result

`DURATION=6 internal/gateway/dns/bench.sh`: dnsperf over UDP with 2,000 queries outstanding, no cache. Thirteen operators,
a mirror, the gateway and dnsperf all ran on one machine (32 vCPUs, Intel Xeon model 207), shared with other work, with
1,000 names, no liars and no network delay. No query was lost in any run.

| Answers a second | First version (029ae7e), load average 53 to 144 | Now (fd132ef), two runs, load average 54 to 76 |
|---|---|---|
| owned names | 41,652 | 80,896 and 87,630 |
| owned names, DO bit | 36,963 | 88,995 and 95,784 |
| absent names | 39,654 | 79,813 and 87,427 |
| absent names, DO bit | 14,054 | 52,937 and 56,082 |

The columns ran under different load, so they do not measure the changes; the pairs below do. The last row takes a new
signature for every answer, and has little to spare: with the machine 90% busy it gave 34,591 and 43,155. The second row
signs each of its 1,000 names once; over millions of names it would be nearer the last. TCP, measured once on the busy
machine with the DO bit, gave 18,855. Across real distances a lookup takes a quarter of a second, so 50,000 a second means
12,500 waiting; the gateway has room for 32,768, but that has not been measured.

## What was slow

Each pair ran alternately against one cluster.

- **Parsing the owner's text for every query** (b00366c). I guessed that it would not matter. For a name with 21 records
  a query cost 119 to 144 µs; remembering the parse by the data's hash made it 6 to 11 µs (`BenchmarkQuery`).
- **One descriptor for UDP** (029ae7e). Go lets one goroutine write to it at a time, and `sendmsg` took 11 µs. Four
  descriptors on the same socket took owned names from 60,044 and 53,525 to 91,733 and 81,662.
- **One lock on the signatures** (029ae7e) was 63% of all waiting in the mutex profile. I first blamed the garbage
  collector, but `GOGC=1000` showed no clear gain (17,750 and 36,141). With the lock split, four descriptors and more
  headroom together, signed denials went from 29,340 and 31,092 to 34,591 and 43,155 on the busy machine.

The library's own server starts a goroutine for each query, with no bound, so the gateway uses only its messages. That
was decided by reading, not by measuring.

## Denials

| | Signatures that cannot be reused | NXDOMAIN survives | |
|---|---|---|---|
| A chain over the whole zone | none | yes | Needs every name, and denies a range that no lookup proved empty. |
| Compact denial (RFC 9824) | 1 | no: NOERROR for validators | Smallest. |
| NSEC3 made to measure | 1 | yes | Chosen. Four signatures in the reply, three of them remembered. |

Only the third was built. Its cost is a reply that no longer fits in 512 bytes. The key is P-256 because every validator
must support it, and one that does not know an algorithm treats the zone as unsigned. It costs about 60 µs a signature.

## Owners' data

Giving the whole text to the library's parser would stop at the first bad line, and obey `$GENERATE`. So the text is split
into entries first, and each stands or falls alone. The types are a fixed list with strict checks, because one
owner's record that a server refuses makes the whole exported zone unloadable. A test gives BIND, NSD and Knot 30,000
names with hostile data, and transfers the zone back. When it asked only `named-checkzone`, it missed all of these:

| One owner writes | What happened | Now |
|---|---|---|
| `_x A 192.0.2.1`, `@ MX 1 x-` | BIND refused the zone | left out |
| `@ CAA 0 ISSUE ";"` | NSD refused the zone | the tag is put in lower case |
| `@ HTTPS 1 . alpn=a,a` | Knot refused the zone | written as bytes |
| `@ HTTPS 1 . ipv6hint=::,::,…` with 1,201 addresses | NSD refused the text; given the bytes, it never ended a transfer | a record holds at most 4 KiB |

Fuzzing found nothing in DNS queries (506,000 inputs) or owners' text (220,000). In HTTP it found that a path which is
not UTF-8 got status 500 from the file server; it now gets 400 (468,000 inputs after that).

## Resolvers under a signed root

The root proves that nothing lies between `archi` and `army`. Each recipe was run in the real program, after handing it that proof.

| Recipe | Result |
|---|---|
| Unbound, a plain stub | every `.ark` name is a validated NXDOMAIN |
| with `aggressive-nsec: no`, alone or with `harden-below-nxdomain: no` or `domain-insecure` | addresses resolve, but DS records are still denied. We took this for the cure until the test asked for a DS first |
| with `stub-no-cache: yes` | right. Chosen |
| BIND, `type forward` | SERVFAIL for delegated names |
| BIND, `type static-stub` | right, but only on port 53. Chosen |
| PowerDNS, `readTrustAnchorsFromFile` | `.ark` is right, and the rest of the DNS is no longer validated |
| PowerDNS, `addTA` | right. Chosen |

The tests run in user namespaces, because a delegation cannot name a port and a test cannot otherwise have port 53.

Unbound 1.17 fails when one DNAME applies twice to a name. We guessed that a shorter reply would help, and it did not: it fails in the same
way against Knot. That case is checked in the gateway's reply and through our own resolver.

## A resolver for a laptop

glibc follows no referral and no CNAME. Embedding a full resolver would bring the root, a cache and a validator, which the upstream has
already; so `resolve` only walks down from an owner's delegation, and passes the rest on. It asks afresh whenever a CNAME leaves a server's
own names, which is what keeps an upstream or an owner's server from speaking for the registry. It does not validate an owner's signed
zone. That is the largest thing missing.

## Answers that did not come through Unbound

A tester of the clients put random records through Unbound 1.17.1, and 27 of 9,093 answers differed from the gateway's. None of those that were looked into was a bad signature or denial. For a control, Knot signed the same zone for a second Unbound.

- **DS queries with no reply.** Unbound looks for the parent with about 15 queries in turn, each a fresh lookup. With eight clients on its ten places for TCP it hangs up after 200 ms. That lost 12 of 4,737 answers from the gateway, and none of those from Knot, which is quicker.
  With `incoming-num-tcp: 200` it lost none of 4,641. Asked one at a time, such queries validate.
- **CNAME and DNAME queries under a DNAME** give SERVFAIL, and a CNAME query for a dangling alias gives NXDOMAIN. Unbound does the same with Knot's zone, and delv validates the gateway's answers.

## Zone transfers

The usual primary keeps the zone and a journal of changes in memory. The ledger is already such a journal, so an edition of the zone is just
a page count for each shard, and transfers read the pages. An IXFR removes and adds all of a changed name's records, which BIND, NSD and
Knot accept. Auditing new pages needs a second tree of names in memory. The serial is not worked out from the checkpoints, as the file's
is: after a restart with another apex, the same serial would stand for another zone. These choices were made by reasoning, and no rival was built.

## Any type

Checking every type as strictly as three servers do is a race that their next release wins. With the list in `portable.go` switched off,
BIND refuses the test's zone. So the gateway serves any type, where a bad record hurts only its owner, and other servers get a list.

## Under load, with all of that

Single runs of 3 s with dnsperf, over loopback, with 13 operators and no liars, on 16 of the same machine's 32 vCPUs. The machine was shared,
with a load average of 41 to 51.

| Answers a second (`bench.sh`, 200 names) | Before (e68ae43) | With the resolver, cookies, the limit and metrics |
|---|---|---|
| owned names | 61,167 | 52,629 |
| owned names, DO bit | 71,586 | 56,915 |
| absent names | 45,289 | 46,997 |
| absent names, DO bit | 41,525 | 39,793 |

One run each cannot tell a cost of 14 to 20% for owned names from the machine's noise. With 200 queries outstanding, the gateway passed 79,407 a
second upstream, followed a delegation 7,756 times a second, and answered 4,032 a second over TLS, and lost none.

Over HTTPS dnsperf counted 386 of 1,542 as lost, though the gateway's metrics show a reply to each. It loses none with one query outstanding.
curl got 2,000 of 2,000 with 30 at once, and Go's client 1,600 of 1,600 with 32, so we take the fault to be dnsperf's, and have no figure for HTTPS.

A flood of 30,000 signed denials in 3 s from one address got 79 answers, 14,961 truncated replies and nothing for the rest: 0.55 bytes for each byte sent.

With 100,000 names in one shard of 4 operators, `ark zone serve`'s code downloaded and audited the ledger in 0.6 s, and a full transfer of 300,003 records took 1.9 and 1.8 s.
