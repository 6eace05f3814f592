# The gateways, read a second time

The DNS gateway had been rewritten for speed, and the EPP gateway had been compared only with [excerpts of its RFCs](bugs/epp-against-its-rfcs.md). Both were read again, apart from their writing.

## DNS

The reading covered the path of a query from the socket to the reply, the stores of answers and signatures, and the recent changes to the zone parser, the import, the export and `ark updates`.
The zone's primary had not changed, and was not read. The DNS RFCs were not at hand, so the checks that count are those against miekg/dns.

**The fast paths gave no wrong answer.** These were the suspicions.

| Suspicion | Why it is unfounded |
|---|---|
| Two queries share a lookup, and one is told "unchanged" about the other's digest. | A round forgets a name's digest unless all who wait for it agree. |
| A remembered answer outlasts a change to an included name, or to a CNAME's target. | With an `$INCLUDE` line its basis is a hash of both names' data. A chain that leaves the name is not remembered. |
| A remembered name is compressed to a question in another case. | Such an answer is encoded behind a question in capitals, and records' names are in lower case. |
| The library skips bytes in a buffer that an earlier reply has used. | `TestEveryKindOfRecordValidatesInAnyCaseOfItsQuestion` has the library validate 38 values and their denials over UDP. It passed with no change to the gateway. |

The parser had one fault. An A6 record that was written in hexadecimal kept the capitals in its name, and so was not signed in canonical form. `TestAnA6RecordInHexadecimalHasItsNameInLowerCase` holds the fix.

## EPP

The gateway was compared with the text of the sections on objects, commands, result codes, sessions and TLS in RFC 5730, 5731, 5732, 5734, 5910 and 9154, and with the schema for domains.
RFC 5733, on contacts, was not read. Nor were the other schemas, the closing sections of the RFCs, or a few paragraphs of RFC 5730 and 5734 on greetings, renewals, transfers and frames.

The first two faults lost records, and were found by asking what each command does to a host that it does not name or did not make. Each test failed before its fix.

| What happened | What happens instead | The test |
|---|---|---|
| To create, rename or update a host removed the addresses that its name had been given elsewhere, such as at the last registrar. | An update keeps them, and `info` shows them. A create or a rename that would lose one gets 2306. | `TestAHostKeepsAddressesThatWereSetElsewhere` |
| To remove a `hostAttr` removed its addresses although another domain used the host (RFC 5732, section 3.2.2). | The host stays. | `TestRemovingAHostAttributeLeavesAnotherDomainItsServer` |
| To delete a domain deleted its hosts in spite of their `clientDeleteProhibited`. | It gets 2305. | `TestDeletingADomainDoesNotGetAroundItsHostsStatus` |
| A host's `roid` changed with its name, and a new host or contact got that of an old one (RFC 5730, section 2.8). | It is drawn at the create, and kept. | `TestARepositoryIDBelongsToOneHostOrContactForGood` |
| A pending command that was sent again got a new `svTRID`, but its outcome named the first, which the client may never have seen (RFC 5731, section 3.3). | It gets the first again. | `TestLateOutcomeComesByPoll` |
| `check` called a name available while its create was pending. | It is not available. | `TestQueriesShowWhatIsPending` |
| During a transfer the domain's hosts lacked `pendingTransfer`, and a managed domain showed it beside `serverTransferProhibited`. | The hosts have it, and the domain has it without the other. | `TestQueriesShowAnIncomingTransferThatIsPending` |
| A domain's contact with no `type` was refused, although the schema allows it. | It is taken. | `TestADomainsContactNeedsNoType` |
| A missing attribute, too large a number, a server's status and a name outside .ark got 2005. A new password of 6 to 11 characters got 2004 (RFC 5730, section 3). | They get 2003, 2004, 2306, 2306 and 2306. | `TestRefusedCommandChangesNothing`, `TestBadXMLIsRefusedAndTheSessionGoesOn`, `TestLogins` |

### What the first two fixes missed

A third reading asked by which other ways a host is made or removed. Each test fails without its fix.

| What happened | What happens instead | The test |
|---|---|---|
| To add a `hostAttr` to a domain removed the addresses that its name had been given elsewhere. | It gets 2306. One that brings no address keeps those. | `TestAHostAttributeKeepsAddressesThatWereSetElsewhere` |
| A domain could begin to use a host while the removal of that `hostAttr` waited for the registry. | It gets 2304, also after a restart. | `TestNoDomainStartsToUseAHostAttributeThatIsBeingRemoved` |
| The same could happen after the removal had looked for other users, and before it was stored. | The removal gets 2400. Sent again, it leaves the host. | `TestADomainThatOvertakesTheRemovalOfAHostAttributeKeepsItsServer` |

A `hostAttr` in another domain is still taken although the gateway has no address for it, since that domain's own servers may have one. The gateway also knows only of uses by domains in its store.

The last test found another fault by accident. A key in an SSH agent always makes the same signature, so a create that repeated a deleted domain's first one was the same record, and got 2400 every time.
To claim again upon that error could undo a release that came during the command, and a lookup before every create would slow them all.
So with such a key the gateway first looks up a name that it has a receipt for, and the claim follows that release. If it has none, as after a release elsewhere, the first create gets 2400 and leaves one.
`TestAKeyThatIsKeptElsewhereCreatesADeletedDomainAgain` holds the fix.

### Contacts and schemas

A later reading covered sections 2.2 to 3.2 of RFC 5733, and the schemas for the protocol, domains, hosts and contacts. `xmllint` accepted all 9,767 replies of the package's tests under a condensed copy of the schemas' reply halves, which a model wrote. The common types and the part for DS records in that copy were from memory.

| What happened | What happens instead | The test |
|---|---|---|
| A run of spaces in a name, a street or a status's reason came back as one. | It is kept, as in a `normalizedString`. | `TestAContactComesBackAsItsSchemaReadsIt` |
| An empty `disclose` came back in `info` (RFC 5733, section 2.9). | It clears the contact's preference. | the same |
| A host that was being unlocked showed `pendingUpdate` beside `clientUpdateProhibited`. | It shows only the first. | `TestAHostThatIsBeingUnlockedShowsOnlyThatItsUpdateIsPending` |

### Where the gateway still departs from them

| The RFC asks | The gateway | Why |
|---|---|---|
| A server that offers host objects refuses `hostAttr` (5731, section 1.1). | takes both | It must suit whichever software its one registrar has. |
| A transfer takes all of a domain's hosts along (5731, section 3.2.4). | takes what is published, and gives hosts no `trDate` | Gateways share only the ledger. |
| Each object has a `roid` of its own. | derives that of a host which no `create` has made from its name | Such a host exists only by its use. |
| A code is hashed with a random salt, and other registrars cannot tell that one is set (9154, sections 4.3 and 5.3). | derives a key from the code, the registry and the name, and publishes that | Whoever has the code must find the key with no gateway's help. |
| A wrong password for a contact gets 2202 (9154, section 5.3). | keeps no such password | No other registrar can reach a contact. |
| A wish to disclose a contact against the server's policy gets 2308 (5733, section 2.9). | keeps the wish, and discloses nothing | It is a permission, and much software sends it with every contact. |
| TLS 1.2 has its mandatory cipher suite (5734, section 9). | has Go's defaults | That suite has no forward secrecy. |

RFC 5731 is of two minds about an update that removes `clientUpdateProhibited` and changes more. Section 2.3 seems to forbid it, and the example in section 3.2.5 does it. The gateway refuses, and says to send two commands.
