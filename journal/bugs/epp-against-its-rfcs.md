# Some replies of the EPP gateway were not those of the RFCs

**They are fixed.** They came with [the gateway](../epp.md), and were never released.

| What happened | What happens instead | The test |
|---|---|---|
| An `info` of another's name with an empty code got 1000, which a gaining registrar takes for "the code is right" (RFC 9154). | It gets 2202. The name's own registrar needs no code, and may send an empty one. | `TestAnEmptyCodeMatchesNothing` |
| To remove a `hostAttr` deleted the host with its statuses, so one update could change the address of a locked host (RFC 5732). | A host that has a status stays. | `TestAHostAttributeDoesNotGetAroundAHostsStatus` |
| After a 1001 for an update or a delete, `info` got 2304 (RFC 5731). | It waits as before, and then shows the domain with `pendingUpdate` or `pendingDelete`, if a fresh lookup confirms it. To show the store's copy unconfirmed would have been a stale answer. | `TestQueriesShowWhatIsPending` |
| A query about an incoming transfer that was pending, or about a host in a domain with a pending write, got 2304. | It shows `pending`, `pendingTransfer` or the host's own `pendingUpdate`. A second request for the transfer gets 2300. | the same, and `TestQueriesShowAnIncomingTransferThatIsPending` |
| An update that removed `clientUpdateProhibited` could make other changes too (RFC 5731). | It gets 2304. It may still remove other statuses, so that software which lifts all of a domain's locks at once works. | the test of statuses in `domain_test.go` |
| A status lost its `lang`. | It is kept. | `TestAStatusKeepsItsLanguage` |
| The `roid` of a password was ignored, so a contact's password was tried as a transfer code. | It gets 2202, unless the `roid` is the domain's own. | `TestAContactsPasswordIsNoTransferCode` |

Only excerpts of the RFCs were at hand for all of this. [A second reading](../gateways-against-rfcs.md), with their texts, found more, and lists what is left.
