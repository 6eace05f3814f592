# A domain that was deleted and created anew over EPP got its old `roid`.

**It is fixed.** It was found by a model that read the documents.

**How it showed.** RFC 5730 gives each object an id of its own. A reading of RFC 5733 found [three small departures more](../gateways-against-rfcs.md#contacts-and-schemas). [The others](../gateways-against-rfcs.md#where-the-gateway-still-departs-from-them) are on purpose, and the manual lists them.

**The cause.** The id followed from the name, so that every gateway gave a domain the same one.

**The fix.** It also has the version of the name's last claim, unless that is the first. A gateway finds that in the history when it first meets a domain, and at each `info` of a stranger's. Stored domains keep their ids. A claim that is more than 1,000 versions back counts as the first.

**The test.** `TestADomainThatIsCreatedAnewHasAnotherRepositoryID` and `TestEveryGatewayGivesADomainThatWasCreatedAnewOneRepositoryID`.
