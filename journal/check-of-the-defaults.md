# A check of the safer defaults

Many defaults changed at once, in the writes, the reading of records, the DNS servers, the readers and the page. Each change came with its author's tests.
This check was made by a model that had written none of them. It used the programs as an owner would, with inputs of its own, read the DNS and RDAP code against the RFCs,
and compared every changed test with its form at db7e27c. The runs were against `ark dev` with two shards, on four busy cores.

## What gave, and was mended

| Tried | What happened | Now |
|---|---|---|
| `transfer --to x.pub`, with somebody else's encrypted `x.key` beside it | Exit 0, and the name went to a key that nobody held. Everybody's files are called `owner.pub`, so this can happen. | The key must be opened with its passphrase. |
| A seller's certificate, given to the Python verifier | Exit 0, with the seller's key. | It looks the name up, unless given `--offline`. |
| `ark set -f` with lone CRs, or with `$ORIGIN .`, on a name that has records | Refused as a file with no records, with the advice to add `--empty`. The guard against empty input read the text before it was mended, and the tests of those files used `claim`. | Saved. |
| `s._domainkey TXT k=rsa ; p=…` | The key was lost in silence. | Quoted whole. |
| `TXT site-verification=abc ; owner=bob` | The comment became a part of the token. | It stays a comment. |
| `TXT "v=DMARC1"; p=reject`, and `TXT "C:\dir"` | The policy, and the backslash, were lost in silence. | Refused. |
| A line that begins `3600 IN MX` | A host called 3600, in silence. | Refused. |
| `example.de` as the only host, with `mx.example.de` as its target; `_dmarc.example.de` | Saved under `example.de.shop.ark` with no word of that, also by `--import`. | Refused, as is `www.example.de`. |
| `--dnssec-key` and `--tls-cert` with a file of 8 GiB | Out of memory. Some twenty other commands refused such a file. | Refused at once. |
| `dig +header-only`, which asks for a cookie | FORMERR (RFC 7873, section 5.4). | A cookie. |
| RDAP for `com.` or `ark` | The answer for `com.ark` or `ark.ark`. | 404. |
| Thirty seconds of `FuzzMend` | Bytes that are not UTF-8 passed inside single quotes, after a `;`. | Refused. |

These were found by reading, and each has a test.

- A dynamic update could delegate to a server with no address, or in a name that anybody could claim, and could make a circle of CNAMEs. It is now held to the command line's rules. A tool must add a server's address first, or in the same update.
- Deleting the top host by an update removed the name's delegation, where RFC 2136, section 3.4.2.3, keeps the NS records. Deleting them by their type still works, against the same section, since an update has no other way to end a delegation.
- An update could not add an empty record of an unknown type (RFC 3597).
- An upstream that does not recurse sends a referral, and that was passed on as "no such record" for every name. It now counts as a failure, and the next upstream is asked.
- The last of several cookies counted, where RFC 7873, section 5.2, takes the first.
- If the lookup of a name server's owner failed, the command wrote the delegation with a warning. Only a draft does that now.

Refusing every host that ends in a top-level domain was considered, and lost: `api.dev` and `www.eu` are sound, and were saved by the last release. The rule asks for a second sign instead.

## What held

- **Writes.** Of six homes that raced for one `--from`, one got 0 and five got 11. Twelve racing `add`s left twelve records. Four identical claims gave one "Saved". Of 25 writes that were given 10 to 90 ms before SIGKILL and then repeated with `--from`, each made one version.
- **An outage** of five seats gave exit 6 for `lookup`, `verify`, `add` and `claim`, SERVFAIL from the gateway and the update server, and 503 from RDAP. `--allow-stale` said that its answer was not fresh.
- **A seller's certificate or saved lookup** gave 12, also with an empty `--challenge`, after `ark renew` and with a dead `--mirror`. With another challenge it gave 8.
- **`sign` and `roster sign`** made no signature with no terminal, nor with "yes" in a pipe. A second draft of one roster's version was refused.
- **Empty input**, a lone byte-order mark, a file of directives and an import of only SOA and NS erased nothing.
- **Escaped labels.** `delv` validated 31 answers and denials with spaces, dots, backslashes, asterisks and high bytes in their labels, under wildcards and a DNAME.
- **EDNS under TSIG.** `dig` verified the replies to an empty ZONEVERSION, a malformed subnet, padding, unknown flags and version 1.
- **Two primaries** gave equal SOA records before and after a write and a change of roster, and BIND loaded their zone.
- **Ansible 7.7's `nsupdate` module** changed a record once and then found nothing to do, for A, TXT, CNAME and NS, for a new TTL and for a removal, over TCP and once over UDP.
- **`$GENERATE 1-65535`** was refused in 0.03 s. A bare `ark renew` of 61 versions left the directory's size as it was. A command that waited on a pipe had ended after two SIGTERMs.
- **`mayYetApply`** and the serial's arithmetic were read, and no case was found in which a refused update is applied, or a serial falls. No rescue was run.

## A second round

The check left four faults under the default settings.

**A write gave a free name away**, since it began with a lookup. A home that has no certificate or sighting of the name asks `WasClaimed` first. That alone would refuse a write to a name that another home had claimed a moment before,
so `ClaimedByNow` says "free" only of a checkpoint that is newer than the first it saw, and whose agreed time is not before the call. On the simulated clock, with four seats, that took 0.6 s, and up to 3.6 s at rest. The check of a name server's owner leaked in the same way, and asks likewise.
The lookup that drops a pending record stays a proven one, since a wrong "free" there could lose a write.

**A script's lookup still gives the name away.** Its exit code 4 promises freshness with no clock, and no present message gives that in private.

| Idea | Why it fails |
|---|---|
| The path of a made-up neighbour | It proves absence from a checkpoint. The statements cover the neighbour's 12 bytes, and say nothing of a claim since then. |
| Statements about a crowd of prefixes | A prefix has 96 bits, so no crowd covers one that it does not name. |
| The checkpoint's time | It is as good as the reader's clock. One that is behind lets a mirror hide a saved claim. A write can bear that, since it then only refuses. |
| Ask nine operators for their newest checkpoint, with a `Question` far ahead, and wait for a later one | The statement does not sign the question's checkpoint, so a mirror or a relay can lower it unseen. It could work only for a reader that reaches nine operators themselves. |

The cure is a signed field in the statement, for the checkpoint that will hold all that the operator has endorsed. That is a new rule of the core, and costs the lookup of a free name a checkpoint's wait.

**One key in an agent won a race several times.** Ed25519 hashes R into the challenge, so nobody can vary a signature without the secret, and the records can differ only in their content. With `--from`, such a key's data gets a comment with a random word,
which is stored with the pending record, so a repetition after a kill still knows its own. Telling every such writer 11 would have failed each script that uses an agent. A release has no data, and that of a transfer, a revert or `--raw` is promised byte for byte, so those remain a limit, as do claims.

**A line that had been left out could displace one that was served.** No old parser is needed: the records that only the newer one reads are a short list, and give way in any clash. Of 300,000 random texts of two to four records, the released parser served 195,148 records, and this one serves each with the same TTL.
That comparison found a case that reading had missed, a delegation to `\110.net.` that hid its host's records. A record that is newly read still makes its host exist, so a wildcard stops answering for that host, as it must for new data.

**A lone `bbc.de` was saved as a subdomain.** Its length cannot tell `bbc` from `www`. A list of usual labels can, and all other hosts that end in a public top-level domain are refused, unless the name has them already. That costs the owner of `grafana.dev` one longer spelling.
`genesis enrol` cannot know who else enrols, so `genesis import` checks the name servers. The page's advice looks them up.

## What remains

- A script's lookup, and some changes by a key in an agent, as above. Go and HTTP writers that do not use `record.Uniquely` cannot tell their record from a twin's.
- Octal escapes are read as decimal where both readings need an escape, as `\040` does, unless the file shows that it is from Route 53.
- A secondary that moves to another primary by a full transfer can go back in one shard until that primary's next look. This was read, and not run.
- An update with an IPv4-mapped `ipv6hint` gets FORMERR.
- Ansible 7.7 fails when it changes a subdomain's NS records, since it looks for them in the answer section, and RFC 1034 puts them in a referral.
- A scripted `edit` whose input and output are both a terminal is a new request at each run.

## The changed tests

Every test that was removed or changed for the writes, records, gateways, readers and page was read in both forms.

| Tests | Verdict |
|---|---|
| Repeated commands, in the command line's tests and scripts | As strict for what is still promised. They check the name's version more often than before. They no longer demand that a blind retry of `add` or `remove` is recognised, since each run is a new request. |
| `Claim` and `reclaim` after a release, in Go, JavaScript and the page | Stricter: a second call must not take the name back. |
| `Update` replaced by `SubmitAfter` | The same bytes reach the operators, with no lookup first. A change of roster is still sent with none. |
| The wide check's judge | Stricter on undoing a release. It lets any later run of a claim be told "lost", which is the new rule. Exit 11 counts as saved, so it would not notice two runs that are both told "Saved"; a test of the command line does. |
| The wide check's wrong clocks | **Weaker.** A gateway's jump fell from 19 minutes to 110 s both ways, though it may still be twenty minutes ahead. The episode needs a bound for each direction. |
| Handovers in `cert`, the client, JavaScript and Python | What went tested the removed exception. The replacements refuse more. One test has the opposite expectation, as the narrower promise demands, and checks that reads return. |
| Dynamic updates | The new codes are those of RFC 8945. Comparisons leave out only the stamp, and refusals compare the raw data. An update beyond its grant may now wait, in its own secret's places alone. |
| The primary | Stricter: real clusters and secondaries, and equal SOA records. |
| The page | The same checks of exceptions, the security policy and visibility. Longer waits hide no promise of time, which the JavaScript tests hold on a simulated clock. The lost race now demands the other writer's record. |

This check changed three expectations itself: `www.b.de` is refused where it was warned of, an import writes the host `www.west.eu` whole, and a transfer to an encrypted key needs its passphrase.

## The last release's documents

The commands of db7e27c's README ran as typed, with the four liars too, and its Go examples pass. No command or flag has gone. In its owning.md, `ark sign` needs `--yes` without a terminal, which made the later steps of that script fail,
and one removed line is shown with its final dot. Of its dns.md, the commands for updates, `delv`, the export and the primary were run with other addresses; the resolvers' recipes and lego were not. Every exported Go function that has gone or changed has its upgrade step.
