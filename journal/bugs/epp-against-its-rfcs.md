# Three replies of the EPP gateway were not those of the RFCs

**They are fixed.** They came with [the gateway](../epp.md), and were never released.

| What happened | What happens instead | The test |
|---|---|---|
| An `info` of another's name with an empty code got 1000, which a gaining registrar takes for "the code is right" (RFC 9154). | It gets 2202. The name's own registrar needs no code, and may send an empty one. | `TestAnEmptyCodeMatchesNothing` |
| To remove a `hostAttr` deleted the host with its statuses, so one update could change the address of a locked host (RFC 5732). | A host that has a status stays. | `TestAHostAttributeDoesNotGetAroundAHostsStatus` |
| After a 1001 for an update or a delete, `info` got 2304 (RFC 5731). | It waits as before, and then shows the domain with `pendingUpdate` or `pendingDelete`, if a fresh lookup confirms it. To show the store's copy unconfirmed would have been a stale answer. | `TestQueriesShowWhatIsPending` |

**What is left.** A query about an incoming transfer that is pending, or about a host in a domain with a pending write, still gets 2304. An update that removes `clientUpdateProhibited` may make other changes too. A status loses its `lang`, and the `roid` of a password is ignored.
