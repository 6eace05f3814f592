# An EPP gateway on records that owners sign

No registrar could use the registry without writing a Go program, since their software speaks EPP. [The manual](../docs/registrars.md) says what the gateway does. This page says why.

## Who runs it

A gateway at an operator would hold every registrar's key. So each registrar runs its own, and operators still check only signatures. Gateways never talk to each other, which rules out a pending transfer.

## One command, two stores

An update can change a contact, which is local, and a name server, which is in the ledger. EPP wants both or neither.

| Option | Verdict |
|---|---|
| Write the ledger, and then the local store | A kill between them leaves a domain without its contacts. |
| Sign in the gateway, and store the record with the command | One store, but it repeats what package `owner` knows of claims, releases and rescues. |
| **Store the command, and give its id to `owner` as a request** | Chosen. It costs a second store, whose syncs are shared by all writes under way. |

No reply leaves before the store has synced all that it could reflect. That one rule replaced a sync in each handler.

A client that has lost a reply sends the frame again. Remembering every `clTRID` would be wrong for software that uses one for everything: add, remove, add would lose the third.
So only an object's last command is remembered, and that is forgotten when anybody else changes the name.

With 24 sessions and 7,200 commands, the process was killed 534 times, which cut off 9,353 replies. Every history in the ledger was exactly as commanded, and no `info` showed half a command
(`go test ./cmd/ark -run KilledGateway -epp-rounds 60`). Power cuts were not tried.

Three things were wrong at first. A stopping server kept the locks of its unfinished writes. A write restored from a backup could claim a name that had been deleted since. And an unlock after a restore could publish a code that had been withdrawn.
The last one took [a second fix](bugs/withdrawn-code-from-a-backup.md), for a code that is withdrawn while the name is locked.

## Locks in the ledger

A gateway that returned with an old or empty disk [deleted locked names](bugs/epp-locks-vanish.md).

| Option | Verdict |
|---|---|
| Refuse what a store may have forgotten | It cannot tell a lost store from a name that came by `ark bulk`, and a lock that makes no version leaves a backup looking current. |
| Replicate the store | Every registrar would need a second machine. Contacts, which cannot be public, do have [a second disk](bugs/epp-contacts-only-on-one-disk.md). |
| An encrypted comment in the name's data | A key in an agent cannot decrypt, and a secret in the directory is lost with it. |
| **A plain note in the name's record** | Chosen. Other registries publish statuses and held servers too. |

The gateway writes a note unasked when the ledger lacks it, or locks that were set before the upgrade would stay on one disk.

### Which is right, the store or the ledger

| Rule | Verdict |
|---|---|
| The newest version | `ark set` would unlock a name. |
| The store | A backup would bring old holds back. |
| Whichever has the note with the higher serial | Built, and replaced. A version with no note may have lost it or be a new domain, and an empty store has nothing to compare. A tester found [a lost lock](bugs/epp-new-store-mends-no-note.md) and [a revived hold](bugs/epp-restore-revives-a-deleted-domains-hold.md). |
| The name's history | Chosen while the note was a comment. The store is the history as of one version, and catches up by replaying the rest. A note names the record before its own, so a copy of it counts for nothing. |

A domain begins anew at a release, or when a transfer code is used. To begin anew at every key that the store did not know as the registrar's was tried first: the seeded test then lost a lock when a note was removed, the key changed and the disk lost in turn.
So plain transfers end a domain only if [the name returns to a key that had it](bugs/epp-returned-name-regains-its-hold.md), from an owner who has changed its data.

### From a comment to the memo

A comment is lost whenever another program replaces the data, so the gateway replayed every version since its store's, and wrote the note again. Record format 2 has a memo, which edits keep. The newest record is now the truth about locks, and the store is a cache.

| Option | Verdict |
|---|---|
| Read only the newest record, and let an empty memo begin a new domain | The least code. But a transfer drops the memo, so a change of the registrar's key would unlock every domain of a gateway with an empty store. And a hold that another program had ended, by publishing servers, would return when it removed them. |
| Refuse locks until the registry is amended | A registrar could then not unlock a name for its customer, and has no say in the amendment. The comment is still written there, in one branch. |
| **The newest note, and one walk back for what it cannot say** | Chosen. The walk finds a note that a transfer has dropped, the end of a hold, and whether the stored contacts are still this domain's. It applies no version but the newest. |

The seeded test runs on both kinds of registry. A walk ends after 1,000 versions, and takes the copy of the note that it finds there.

A held server keeps the tenure that it was pinned to, in the note. Otherwise the end of a hold would pin it to whoever had claimed its name meanwhile.

A record's request id is made of the command's fingerprint and the version that it follows, so a gateway with no receipts still knows a repetition. A create of a name that it has not looked up has a random id, since its own earlier self, of a domain deleted since, would have the same. Receipts stay for commands that change only the store.

## Transfer codes

A code is a second key in the record, so a transfer needs no change of protocol. Three things follow.

- A lock at the gateway would stop nobody, so `clientTransferProhibited` takes the key out of the record.
- Guesses can be tested offline. A slow hash would cost too much at 1,000 creates a second, so PBKDF2 has only 2,048 rounds, and codes that are plainly weak are refused.
- Refusing a weak password at a create, as RFC 9154 allows, would stop older software from creating anything. The create succeeds with no code, and says so.

## Managing a customer's own name

The first idea was to manage any name that includes one of the registrar's. A second customer could then include the first one's plan, and have the registrar edit it. A plan named by a plain hash could be claimed beforehand.
So a plan's label is a salt and a hash of the customer's name. The customer's command makes the plan, so no EPP command ever writes two names.

## Speed

The first version met the target of 1,000 writes a second: 3,224 creates and 2,741 updates for 100,000 names with world-wide delays, on 32 cores. On six busy cores that also ran the 13 operators it made 966 to 1,863.
A profile had no hot spot, so the write path was left alone.

The worst gap was `check`, and an empty registry hid it, at 5,100 to 8,300 a second. With 100,000 names in the registry, 2,000 sessions each fetched a branch of their own: 1,277 a second with delays, and without them some checks timed out.
Four workers now make those lookups in batches. In one run on six busy cores, with no delays, that gave 1,205 a second with none failed and a p99 of 2.2 s. The machines differ, so this shows no gain in rate, and the bytes that hide a name still bound it.

## Schemas

The RFCs' schemas are not in the project. Their reply halves were transcribed for one check, in which `xmllint` accepted all 1,009 replies of the package's tests. Commands are read more leniently than the schemas,
since Net::EPP sends a period of 0 and an empty registrant.
