# The cost of a lookup

**The problem.** The machines on which we measure carry about 40 MB/s or 130,000 packets a second, and at 20,000 claims a second an operator uses most of that.
`crowd.json` adds 300,000 lookups a second through dozens of mirrors. We knew that every lookup sent 32 bytes to every operator, some of them twice, which is up to 19 MB/s. We did not know what else it cost.

## How it was measured

A temporary patch counted every message by type and size, above TLS. The load was the third phase of `crowd.json` for 12 s, with its four liars and `--wan wan.json`, and the figures are means over the last five seconds.

The machine was 6 vCPUs of a shared EPYC, on which 26 mirrors collapsed even at a fiftieth of the load. So the patch also slowed the Go runtime's clock eightfold in every process, which makes 6 cores do for 48.
**The counts can be trusted, but the latencies are only a check that the runs were healthy**: there was no loss, and no limit on any link. No run on the slowed clock had a violation.
One run at a tenth, slowed only sixfold, was short of processor and is left out, but it is a warning: its readers asked for each name 2.2 times, and 70% of the answers came from operators.

Most runs were at a twentieth, which keeps each client's rate. What depends on each *mirror's* rate was taken from one more run, the **hot run**: a million names, the full 1,000 updates and transfers a second, 2,000 claims,
and 30,000 lookups, of which two honest mirrors answered 13,000 and 7,000. Figures for the full load are calculated from these runs. Packets were not counted.

## What we found, and changed

We had guessed that questions were the largest cost. They were the third.

| At a twentieth, in one run each | 39 mirrors, before | 39, after | 26, after | 39 relays, after |
|---|--:|--:|--:|--:|
| Lookups that operators answered | 41% | 0.9% | 0.9% | 0 |
| Copies of the ledger that operators sent | 39 | 16 | 15 | 19 |
| Bytes of questions into the busiest operator, for each lookup | 23 | 19 | 19 | 31 |
| Bytes of answer for each lookup | 1,490 | 1,420 | 1,410 | 1,450 |
| Lookups' p99, ms | 324 | 326 | 326 | 332 |
| That of one-shot lookups alone | 1,475 | 2,015 | 1,384 | 1,491 |

"Before" already has prefixes. Whole hashes would add 20 bytes to each name.

**1. Readers strayed to operators.** At the full load, 41% of the answers would be over 200 MB/s. A reader in a liar's city had been told only of that city's mirrors, and when they lied it had nobody left but the next city's operator.
Elsewhere an idle operator often won its races, since it was handicapped by only the 25 ms for which a busy mirror gathers asks. Now the handicap is 75 ms. A reader whose favourite is still an operator connects to one more mirror each second,
up to eight, and gives them turns in its races. It takes them from the genesis file even if it was told of others. What operators still answer is races, and one-shot readers.

**2. Every mirror fetched the ledger from the operators.** One copy is about 290 bytes a record, or 6 MB/s at the full load, so 39 would be 26 MB/s from each honest operator. A mirror can now be given *upstream* mirrors.
It goes to the operators only when it is more than two checkpoints behind. In the lab the first mirror of each city has no upstream, which makes 13 copies; the rest are mirrors that fell behind.

| Tried first | Why not |
|---|---|
| One upstream, asked again after the usual doubling rests, for one second | 29 copies. A liar's followers all went to the operators, and others rested while their upstream already had the pages |
| Two seconds, short rests, and a second upstream in another city | 14 copies, with a p99 of 334 ms. But operators remember four checkpoints, and by calculation a mirror with dead upstreams would lag by more, and answer nothing. So the limit counts checkpoints, and not time |

**3. Questions.** A name in a question is now the first 12 bytes of its hash. An operator demands the highest version among the names with that prefix, so a collision can only [delay](../docs/security.md#names-that-share-a-prefix).
An ask of this crowd has 3.3 names, so its nonce adds 5 bytes to each. Certified mirrors [ask far operators twice](lookup-tail.md) while liars leave none to spare, which makes 31 bytes of 19. Uncertified mirrors never do.

| Not built | |
|---|---|
| 8 bytes | Bitcoin's miners do 2^64 hashes in under a second, and that would let one hold up a chosen name for as long as one liked |
| Fewer still, with the whole hash in each exception | Collisions would delay nothing. But they would be cheap, so nothing would bound a statement's size, and every exception goes to readers nine times |
| A tree of nonces, of which operators see only the root | It saves those 5 bytes, and adds a second path of some 200 bytes to each answer |
| Operators tell mirrors all that they endorse, and are asked nothing | 21,000 prefixes a second to 39 mirrors is 10 MB/s out |

**4. Repeated checkpoints.** An answer leaves out the checkpoint that its ask names. A reader named the newest that it had seen anywhere, so a mirror that lagged sent its own 1.6 kB every time: in 40% of answers, and in 54% once there were upstreams.
A reader now remembers one for each server, and it is 34%.

## What a lookup costs now

| At an honest operator, calculated for the full load with 39 mirrors | In, MB/s | Out, MB/s |
|---|--:|--:|
| Questions: 18 to 19 bytes a lookup, or up to 31 from relays | 5.6 to 9.3 | |
| Statements: 40 a second for each busy mirror, twice that if asked twice, of 110 bytes; and exceptions for 7% of names | | 0.3 to 0.5 |
| The ledger: 13 to 19 copies, among nine honest operators | | 9 to 13 |
| Certificates for exceptions: 2.5 kB for 1.7% of the hot run's lookups, among nine | | 1.5 |
| Answers, unless the seat has relays | | 1 |
| Announcing checkpoints: 2 kB a second for each mirror | | 0.1 |

The ledger and the certificates are not shared evenly: the busiest operator sent about half as much again as these means. In packets of 1,500 bytes, with one acknowledgement for every two, all this is 20,000 to 30,000 a second.
Only statements and checkpoints grow with the number of mirrors, once a city has one.

**Between mirror and reader**, in the hot run, a lookup is 39 bytes up and 1,850 down. Of those, 670 are the path, 205 the record, 160 repeated checkpoints, and the rest mostly statements and the certificates that 9% of names need.
The mirror also sends 220 bytes of questions, or about 350 if it asks twice.

**Processor time**, from the hot run's profiles, is 48 µs at the busier mirror, with its handshakes and its following of the ledger. A third of that is questions and their proofs, and a quarter is system calls.
A reader spends 80 µs on verifying, of which 56 are the nine statements. The whole generator, with its writes and emulated delays, used 5.3 to 5.6 cores at a twentieth, so the full load needs about 110.

**So a mirror is limited by its link.** With 2.2 kB for each lookup and a copy of the ledger to pass on, 30 MB/s is 11,000 lookups a second, and well under a core. The city that takes in its lying neighbours' readers had 15% of all lookups.
That is 46,000 a second, and needs four mirrors: 52 in all, if every city has as many.

## What is left

- **The ledger is still the operators' largest cost.** Giving most cities' first mirrors an upstream in another city would cut it to a few copies. Whether they would keep within two checkpoints depends on real links, so we have not tried it.
- `catch_up_bytes` is 48 MiB/s by default, which is more than these machines' links. Anyone who asks for pages can fill them.
- One-shot readers in a liar's city try its mirrors one after another, and the slowest take over 2 s. They are at most 0.3% of the crowd's lookups, out of the 1% that may be late.
- Readers do not spread evenly over a city's mirrors. They move only when one becomes slower.
