# Why the checks missed these

05ae98e had passed a model checker, a million simulated runs, 50 mutations and two independent checkers. A review of that commit then
found fourteen wrong answers, losses of data and permanent stalls, numbered B1 to B14 below. None was a second certificate or a forged
change, which is what all those checks were looking for. Each is now fixed, with a test that stays.

The misses have four causes in common.

| Cause | Findings | What we do now |
|---|---|---|
| **The check stopped at the slot.** All that lies between a certificate and a person was judged by its author's own tests | B1, B7, B12 | the client has the one copy of the rules, and the commands are tested against certified thefts and rivals |
| **The test's world had one of something:** one release, one zone, one genesis file, one shard, one change of roster | B2, B3, B6, B10 | tests make the second one |
| **The test chose the input that an attacker would choose**, and chose a tame one | B4, B8, B11 | ask who picks the bytes, and how many there can be |
| **A gap counted as closed once it was written down**, or once the test excused it | B2, B5, B9, B13 | an excuse in a test needs a reason from the threat model; a run without a verdict is looked into |

## The client

**B1, `Claim` said "saved" for another's name.** Every independent check drove `Submit` or the `ark` command, and the command had its own, correct, copy of the
rules; nothing that was judged from the outside called `Claim`. The client's own test did claim a name again after a release, but with one client and
the same owner, and never had a rival claim between two checkpoints.
The model and the simulator stop at the slot, where every answer was right. The false belief, that a receipt shows a slot to be newly decided, was stated in a
comment on a field and never tested. Now there is one copy of the rules, which cannot see how an outcome arrived (`TestAClaimReportsWhoHasTheNameNow`).

**B8, one liar filled a client's memory.** The floods were all aimed at servers, and the lab's liars lie to clients only about names, in messages of ordinary size. No test
measured a client's heap. The parked messages did have a bound, of 64, so a reader who looked for unbounded queues passed them by; nobody multiplied it by the 32 MiB that a
message may have. Decoded values alias their message, so keeping any part keeps all of it: a search of the client found three more such places
(`TestOneLiarCannotFillAClientsMemory`).

**B12, two edits were both saved and one was lost.** No promise was broken: each version had one record, signed by its owner, and the checkers judge only that. Their writers
also sign the version after one that they hold, which is the safe way, while `Set` and `ark set` looked the name up again just before signing. Nobody had written down what a person
expects of reading, editing and writing back, so nothing tested it (`TestOfTwoEditsOfOneVersionOnlyOneIsSaved`, and the two homes in `names.txtar`).

**B14, a test failed 1 run in 10.** It counted a slower copy of its own warm-up lookup, which is raced to three servers. That needs a server's goroutine to be held up for
longer than a whole lookup takes, which is rare on an idle machine, and the suite was not run repeatedly on a busy one.

## The roster, and the rules

**A change of roster could stop the registry (B2).** The simulator's calm made the liars helpful in every run with a change, until the newcomer was in, and a newcomer is in only once the old slots
are settled: the liars did exactly the part that was broken. Its storms lasted 1 to 4 s, a few checkpoints, and the grace ended after 16. No run had two changes. The model checked safety only, and
took the end of the grace as given. journal/bugs.md had even written down the lock that could not be freed, as a remark and not as a test. Now the liars help only while there are more than 4 faults.

**Shards could be left on different rosters.** The simulator has one shard, and every test with several changed the roster through `client.ChangeRoster`, which carries the news itself. Nobody interrupted it.

**Replacing an honest operator among 4 silent liars stopped the registry.** This was known and written in the threat model as "five faults", so the simulator excused it. But a planned change of key is no fault, and the liars choose when to fall silent.

**A newer hidden proof blocked an unlock (B13).** It costs progress only, and the model checks only safety, with every proof in view. In the simulator a later round always rescued the slot within its
two minutes. The mutation test had noticed that "a slot keeps only its newest proof" made two mutations harmless, and we took that for a quirk to work around, when it showed that the code's rule was not the documented one.

**1.6% of seeds had no verdict.** They were counted as passes, and nobody looked further. Run to the end, they hid no stall, but a few gave a stale read or two proofs in a round, as the threat model says five faults can (figures: journal/changing-the-roster.md).

## Files on disk

**B3, a log or ledger in an unknown format was deleted.** Every test read files that the same build had written, and then damaged them. The
code had two classes of file, sound and damaged, so the tests had two as well, and they demanded that anything unreadable be cleared
for repair: the deletion was the behaviour under test. The one check for "another version" came after the framing had been parsed, so only a change
inside a frame could reach it. The advice to roll back was written in the operators' guide and never run, since there has been only one release.
Now `TestUnknownFormatIsRefusedAndLeftAlone` (disk, wal, ledger, members) and `TestServerRefusesNewerFilesAndLeavesThemAlone` hand today's code tomorrow's files.

**B4, a flipped byte in the last frame passed for a torn write.** `TestEveryFlippedByteIsReported` did flip every byte, but of payloads of 10 to 19
bytes, none of them zero: it was exhaustive over where the damage falls, and had one case of what the frame holds. The simulator flips bytes too, but it marks
that operator as having lost its memory in any case, and does not ask whether the log noticed. Nobody had asked who chooses the bytes that the rule looks at. Owners do.
Now `TestDamageToTheLastFrameNeverPassesForATornWrite` flips every byte of frames with data chosen to fool the rule.

## The verifier

**B5, the id left out the import.** We knew, and wrote it in three places, and then answered it with a second hash that only the CLI and the page computed. A known gap
was treated as closed once it was documented, and two other documents said to compare the id. The one test that added `imported` added two digests to a registry of one shard,
so it failed on their number and looked like proof. The fuzzer asked only that the id stay the same, which is exactly what the attack does. Nobody had asked how Go's JSON treats case or repeats.

**B6, vectors that missed rules.** They were written from attacks that we had thought of, and were judged by a second verifier passing them. That shows that they accept a right
verifier, not that they refuse a wrong one. All had one genesis file, which had an import, so the rule for a registry without one was never run. Genesis and PEM files were not thought of as protocol.

**B7, signatures and rivals.** The protocol says that a reader need not check owners' signatures, which is true with 4 liars, and every test had at most 4. No test could make
a certified theft or two rival certificates, so none asked what the tools then say. `verify` judged each block alone, and its caveat was in `--help`, where the tests, like the users, did not look.

**B9, one retired key.** The argument counted how many stolen keys make a quorum by themselves. It forgot that an honest operator that has not heard of a change signs for the old roster too.
The simulator's readers and leaked keys were never combined with a cut that outlasts a change, and prose in the threat model was not tested at all.

**B11, emoji.** The library's profile is called `Registration`, and we believed the name: it follows UTS #46, which keeps IDNA2003's symbols. The tests had good international names and
broken Punycode, and nothing that one standard allows and the other forbids. Compared with Python's `idna` on each of 144,602 characters, the old rule let in 8,732 that it should not, and the new one differs on none.

**B14, the printed seed.** The field was unexported, and we took that for hidden; `fmt` reads it by reflection. No code printed a key, so no test saw one.

**Edited records and panics.** Every test and fuzzer fed the verifier bytes, as an attacker would. None called it as a careless Go program would, with a value built or edited by hand.

**Formats without a version.** Every test wrote and read with the same build, so there was never a second format to refuse.

## DNS

**B10, the Unbound recipe.** The test had its own copy of the recipe, and ran it in an Unbound that had never seen a root: no root
anchor, no root server, and no question outside `.ark`. The fault lies between two zones, so a world with one zone could not show it.
`TestRecipesUnderASignedRoot` now reads each recipe from docs/dns.md and runs it under a signed root with .ark's real neighbours,
after handing the resolver the root's denial. It also showed that the obvious cure, `aggressive-nsec: no`, still denies DS records
(`stub-no-cache` is the cure), that a BIND `forward` zone fails for delegated names, and that PowerDNS's `readTrustAnchorsFromFile`
discards the root's anchor.

**B11, the exported zone.** The test asked `named-checkzone`, which only warns of bad host names where `named` refuses the zone, and
it read only the exit code. It asked no other server, and its mangler made only short lines. `TestServersLoadWhateverOwnersWrite`
(which replaces `TestBINDLoadsWhateverOwnersWrite`) loads the zone into BIND, NSD and Knot by the document's recipes, transfers it
back and compares every record. It found four more ways for one owner to break the export: a CAA tag in capitals (NSD),
`alpn=a,a` (Knot), a long `ipv6hint` (NSD), and a record of over 16 KiB, for which NSD sends empty transfer messages for ever.
