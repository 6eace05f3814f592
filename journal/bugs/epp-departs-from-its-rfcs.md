# A domain that was deleted and created anew over EPP got its old `roid`.

**It is fixed.** It was found by a model that read the documents.

**How it showed.** RFC 5730 gives each object an id of its own. A reading of RFC 5733 found [three small departures more](../gateways-against-rfcs.md#contacts-and-schemas). [The others](../gateways-against-rfcs.md#where-the-gateway-still-departs-from-them) are on purpose, as are [those below](#departures-that-stay).

**The cause.** The id followed from the name, so that every gateway gave a domain the same one.

**The fix.** It also has the version of the name's last claim, unless that is the first. A gateway finds that in the history when it first meets a domain, and at each `info` of a stranger's. Stored domains keep their ids. A claim that is more than 1,000 versions back counts as the first.

**The test.** `TestADomainThatIsCreatedAnewHasAnotherRepositoryID` and `TestEveryGatewayGivesADomainThatWasCreatedAnewOneRepositoryID`.

## The other RFCs, rule by rule

A model then compared the gateway's code with each MUST and each example frame in these sections. It read the English text in the GitHub repository tex2e/rfc-translater.

| RFC | Sections |
|---|---|
| 5730 | 2 and 3 |
| 5731 | the part of 1.1 on name servers, 2 and 3 |
| 5732 | 1.1, 2 and 3, but for the closing paragraphs of 3.3 |
| 5734 | 2 to 9 |
| 5910 | 2 to 5 |
| 9154 | 3 to 5 |

The later sections of all but RFC 5734, such as those on security, were not part of it. Each of these tests failed before its fix.

| What happened | What happens instead | The test |
|---|---|---|
| Messages were counted from 1 again after a lost disk, so an old acknowledgement removed a message that nobody had read (5730, section 2.9.2.3). | A message's id follows the clock, in microseconds, and so needs more than 32 bits. Stored messages keep theirs. | `TestAMessageAfterALostDiskHasAnIDOfItsOwn` |
| An acknowledgement that was sent again after a lost reply got 2303, although it had taken effect. | The last one gets 1000 again. | `TestAnAcknowledgementThatIsSentAgainGetsItsReply` |
| `info` called another registrar's locked domain `ok`, which means that nothing is prohibited (5731, section 2.3). | It shows the statuses in the owner's note. It reads only the name's newest record, so it misses a note that is in a plan, or that another program has removed. | `TestAnotherRegistrarSeesADomainsLocksAndHold` |

`TestCommandsInTheFormsOfTheRFCsExamples` sends the examples' rarer forms, with values of its own: a code that ends in a line break, a key beside a digest, `urgent`, and a rename with other changes.
It also has a byte order mark, and two commands at once. It passed with no change to the gateway. `TestFramesMayHaveAnyPrefixesAndNameTheirSchemas` covers prefixes and `xsi:schemaLocation`.

## Departures that stay

| The RFC asks | The gateway | Why |
|---|---|---|
| A transfer that a status prohibits gets 2304 (5730, section 3), and `info` accepts the right code (9154, section 5.3). | gives 2202 to both while another registrar's domain is locked | The lock takes the code's key out of the ledger, so nothing can match. The message names both causes. |
| With the right code, `info` shows everything (5731, section 3.1.2). | shows another registrar no contacts, and nothing that is held back | Gateways share only the ledger, and only what is published follows a transfer. |
| The losing registrar is told of a transfer (9154, section 5.4). | tells only of domains in its store | Anybody can give a name to a key, and could fill the queue. |
| Only a domain's sponsor creates hosts in it (5732, sections 1.1 and 3.2). | takes one without addresses in another's domain | Nothing is published for it, and a `hostObj` could not otherwise name such a server. |
| A host that is in use should be renamed in all its domains (5732, section 3.2.5). | gives 2305 | No write changes several names at once. |
| A domain with hosts should not be deleted (5731, section 3.2.2). | deletes those that are neither locked nor used by another of the registrar's domains | They are part of its record. |
| A refusal should repeat the bad element in a `value` (5730, section 3). | names it in the message | The element may be a password. |
| A client sends no empty update, no final dot, no IPv6 address without `ip`, and only the greeting's language. | takes them, and `en-GB` too | Their meaning is plain. |
| A server listens on port 700 (5734, section 2). | listens on 7000 unless it is told otherwise | Port 700 needs privileges. |

Some examples are refused as they are printed. Their passwords are too weak for a transfer code or a `newPW`, one gives addresses to a host outside its domain, and some use `maxSigLife`, bare `keyData` or a contact's password. One in RFC 5910 names the older `secDNS-1.0`.
