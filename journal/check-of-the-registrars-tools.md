# A check of the images, the gateways and the bulk commands

A language model that had written none of them read [the tree's images](images-of-the-tree.md), [`ark dns --data`](dns-speed.md), [`$INCLUDE`](managers.md), [`ark epp`](epp.md), [`ark bulk`](bulk.md) and [the feed](private-lookups.md), and tried to make them lose, repeat, leak or answer wrongly by default.

## What gave

- [A restored EPP gateway published a withdrawn code](bugs/withdrawn-code-from-a-backup.md).
- [A redeemed name kept the registrar's manager](bugs/redeemed-name-keeps-its-manager.md).
- [`ark watch` passed over changes](bugs/watch-from-an-unread-home.md) if its home could not be read.
- [A Go program forgot the rosters](bugs/go-program-forgets-rosters.md).
- [Repeated XML declarations](bugs/repeated-xml-declaration.md), and [three mismatches with the RFCs](bugs/epp-against-its-rfcs.md). Only excerpts of the RFCs were at hand, so most of that reading was from memory of them.
- [A suspended bulk command holds up its home](bugs/suspended-bulk-command.md). That one was mended later.

## What held

**Images.** 150 random runs of 20 checkpoints mixed rescues, rot, restarts and images from a backup, and gave no wrong answer. Six of them are `TestImagesGiveNoWrongAnswerThroughRescuesAndOtherMishaps`. `ark operator move` was only read: the administrator copies the directory, and an image that is missing or old is rebuilt.
The panic in `Newest` stays. It takes a damaged image, a damaged page and 20 s with no peer to mend that, and any answer could then call an owned name free.

**Real processes.** On `ark dev`, for 80 s, three writers saved 1,849 updates, one writer through an included name. Three readers asked `ark dns --data`, and held each answer to the last update saved before the query. The gateway was killed nine times: twice it came back with an old directory, twice with none, and twice with a rotten page. It was paused twice, and so were four operators.
8,623 answers were fresh, 5 were SERVFAIL, 36 queries had no reply, and none was wrong. `TestALocalShowsNothingThatARescueHasGivenUp` adds a rescue.

Meanwhile `ark bulk` claimed 300 names and set them 30 times, with five of them also written singly in each round, so that their files went from loose to packed. It was killed 103 times at random moments, and resumed. Every name ended at exactly the expected version.
In five races of four homes with one key in an agent and `--from`, one was told "Saved" each time.

**By reading alone.** The key of a remembered DNS answer covers all that the answer is made from. A batch's nonce is shared only within one call, whose names are distinct. The feed cannot skip a page. A manager cannot displace a record of the owner's.

## Tests that others had changed

| Change | Verdict |
|---|---|
| The tree's four tests, and the simulator's bait | Stricter, or the same with new signatures. |
| `TestWarmingDoesNotRaceWithARebuild` | As strict: `Prove` is what warms the tree. |
| The DNS gateway's call sites, and `malformed` | The same, and stricter. |
| The exports' move, `AsOwner`, `TestUpdateRecipes` | As strict. |
| Records that were refused and are taken | Stricter: they demand the bytes, and invalid ones are still refused. `FuzzParse` and `sameRecords` still compare bytes. |
| `TestAnUpdateThatCannotBeReadIsAnsweredAsAnUpdateAndLogged` | As strict on the reply. **Weaker on the log**, which has stopped naming the record's type. |
| `TestManyWritesShareOneWriter` | As strict: only lock files are outside the pattern. |
| Private lookups in Go, at the terminal and in the page | Stricter: no flag, and no loop of retries. |
| `TestEveryFieldTravels`, the simulator's `question` | As strict, and stricter. |
| JavaScript's stand-in and its excuse for `passed`; `subtrees` | As strict. |
| `TestTheDefaultLimitsAllowThousandsOfNamesASecondAndNoMore` | The trusted client is right, since the API runs inside a mirror. **The check of a second address had been lost**, and is back as `TestAnAddressThatHasSpentItsBatchesLeavesAnotherItsOwn`. |
| The client's order of seats, `Save` for `Submit`, `seeksProof`, the stated address | As strict. `Submit` has a test of its own. |

## Not tried

No power was cut, no operator lied, and no ledger was large enough for a real server to write images. The EPP gateway was killed only by its own test.
