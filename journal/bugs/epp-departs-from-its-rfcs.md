# A domain that is deleted and created anew over EPP gets its old `roid`.

**It is open.** It was found by a model that read the documents.

**How it showed.** RFC 5730 gives each object an id of its own. [The other departures](../gateways-against-rfcs.md#where-the-gateway-still-departs-from-them) are on purpose. Frames with other prefixes and `xsi:schemaLocation` were tried, and work. The text of RFC 5733 was not at hand, so contacts have still not been compared with it.

**The cause.** The id follows from the name, so that every gateway gives a domain the same one.

**Why it stays.** It would have to follow from the version of the name's last claim. Only a walk through the history proves that, in every `info`, and ids that registrars have stored would change. It was not tried.

**The test.** `TestADomainThatIsCreatedAnewHasAnotherRepositoryID`.
