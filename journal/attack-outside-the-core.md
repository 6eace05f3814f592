# An attack on everything outside the core

Commits after 691265f4 on this page are of a branch that was not merged. Its fixes of bugs are in the registry, and its changes for speed are [set aside](../experiments/set-aside/README.md).

The attacker was a language model that had written none of this code, and had its source. It looked for a lost write, or a wrong or stale answer, under default settings. Most of the work was reading.
It found no lost write in the registry, and no way for four liars alone to pass a name's wrong record.

## What gave

Each test fails without its fix.

| What happened | What happens instead | The test |
|---|---|---|
| Retired keys answered part of a list, and the reader heard of their retirement before the call ended. `LookupAll` still returned a thief's record as fresh, and `LookupAllPrivately` called a taken name free. Single calls and Python began again. | The list is read again. | `TestAListKeepsNothingThatRetiredKeysSaidFirst` |
| `NamesOf`, `Changes` with several shards, and the steps of `ark bulk` kept their earlier parts in the same way. | They begin again. | `TestAKeysNamesAreReadAgainAfterAChangeOfRoster`, `TestEveryShardsChangesAreReadAgainAfterAChangeOfRoster`, `TestNoRowKeepsAnAnswerFromBeforeAChangeOfRoster` |
| JavaScript's `lookupAll` with `reveal` read a batch again after one change, but kept those from between two. | Every batch is judged again. | `a list keeps nothing from between two changes of roster` |
| Python's private lookup of `@roster` found nothing until a checkpoint held the first change. That change is no claim, so the horizon does not wait for it. | That name is always looked up, as in Go. | `test_the_roster_is_looked_up_although_no_checkpoint_has_its_first_change` |
| Over EPP, to remove and add one `hostAttr` in one update deleted the host. It got a new `roid`, and lost its glue if the command brought none. The reply was 1000. | The host stays. | `TestAHostAttributeThatIsRemovedAndAddedAtOnceStaysTheSameHost` |
| A host that was made while its domain was another's lost its `roid` and statuses when the domain came, by a transfer, a gift or a create. The domain could then be deleted in spite of the host's `clientDeleteProhibited`. | Hosts move into the domain when it comes. Those that other domains use move out when it goes. | `TestAHostKeepsItsIDAndStatusesWhenItsDomainComesOrGoes` |
| A host's pending delete showed as `pendingUpdate`, or as `ok` if a domain's command caused it. `check` called the new name of a pending rename available. | They show `pendingDelete` or `pendingCreate`, and the name is taken. | `TestQueriesShowWhatIsPendingForAHost` |

The first was found by asking whether the three libraries agree. Only its test has real forgers; those of the next three rows show just that the part is read.
The [last three fixes to EPP](gateways-against-rfcs.md#what-the-first-two-fixes-missed) do what they say. The first row on EPP is a case that they left.

## A test that failed by chance

`TestASteadyReaderIsSentEachCheckpointAndEachHashOnce` failed now and then, and was loosened to allow three copies of a checkpoint. The guess was that the reader had turned to the operators by accident.
A trace showed that it asks them in every run, since it races its mirror against two rivals once a second. When that ask was the first after a new checkpoint, all three sent it. A reader of one name a second paid that every time.

| Option | |
|---|---|
| Race just after the favourite has shown a checkpoint | A lying favourite would choose when it is timed. |
| Ask the rivals a round trip later | Operators have a checkpoint before a mirror does, so some copies remain. |
| Rivals always leave the checkpoint out | A favourite that lags or is silent would make their answers useless, and so could never lose. |
| **Rivals send no Basis, and the reader tells them in a Holds what the favourite has sent** | It is one more message. If that is late or never sent, the answer has its checkpoint, so a liar gains nothing. |

Six such lookups drew 18 copies before, and `TestRivalsDoNotRepeatTheCheckpointThatTheFavouriteHasSent` allows 8. The steady reader's test has its first text again.
Under the race detector that failed in 1 run of 40 before the change, and in none of 120 after it. It also passed 600 runs without the detector, in 56 of which a Holds spared a copy.
A rival whose statements come sooner than the reader's Holds still sends its own copy. The saving was not measured over real distances.

## What held when it was run

| Part | The check |
|---|---|
| Spelling | Go, JavaScript and Python were given 338,992 typed names, with about 85,000 characters in four places each. No two made different names of one text. For 1,144, some refused what others took: an invisible character after `.ark`, or letters on which their tables of Unicode seem to differ |
| Bulk jobs, EPP, feeds, private lookups and DNS from a copy of the ledger | `arkcheck wide --followers --rate 20 --mirrors 2 --liars 3,8 --episodes bulk-jobs,epp,rekey`, with seed 357561, after the fixes in Go. No promise was broken, in one run at this light load |

## What held on reading only

| Idea | Why it fails |
|---|---|
| An image or outline of another ledger, or of a later state | Its mark must lie on the ledger's own pages, at or before the checkpoint |
| A true outline over a false image | Each bucket is hashed when it is read or changed, until its piece is proven. A new image inherits that doubt |
| An image that rots after it was checked, under a gateway that proves no paths | Reads check a copy of the block against a sum in memory |
| An index of keys from an old disk, or from before a rescue | Its mark must begin the ledger, and the reader proves each name |
| False pages in a catch-up, or a gap in the feed | Each range is hashed up to the checkpoint, and back to the cursor's root |
| A mirror keeps the last updates from a feed | The horizon is never below the last checkpoint that added a record |
| A subtree above or below the branch that was asked for | All three libraries ask for the rest, and hash what they get |
| A relay sends another client's outcome, or a false one | The client verifies the certificate, for its own slot |
| An old checkpoint, to have a claim sealed for a former roster | It counts only under the newest known roster, and within 30 s of the client's clock |
| A bulk job is killed between a row's outcome and its result | The result and the removal of the request are one transaction |
| A DNAME whose target is the root would give a name with an empty label | The parser refuses that record |

The DNS gateway was read from the socket to the reply, but still not beside the whole text of its RFCs, which was not at hand.

## Suspected afterwards

A second reading, by a model, suspects one more fault in EPP, which has not been reproduced. `leaveHosts` keeps a host's old receipt. A registrar deletes a foreign host, gains its domain, makes the host again and uses it elsewhere, and then loses the domain. If it repeats the first delete with the same `clTRID`, the gateway would answer 1000 and keep the host. It [cannot happen since each host has one receipt](bugs/epp-host-statuses-suspected.md).
