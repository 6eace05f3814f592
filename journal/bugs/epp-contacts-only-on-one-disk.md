# An EPP gateway that is restored from a backup shows old contacts, and a lost disk loses them.

**It is open.** It was found by a model that read the documents.

**How it showed.** A contact's update gets 1000. After a restore, `info` shows the contact as it was before. The same holds for messages, hosts outside the registrar's domains, and unlocked hosts that their own domain does not publish.

**The cause.** Only the gateway's store has them, and nothing tells it that it is old.

**Why it stays.** The ledger is public for good, so it must not hold personal data, even encrypted. A counter there would show that a store is old, but would need a name of its own and a write for every command, and would bring nothing back. The cure is a second copy of the store, which has not been built.

**The test.** `TestAContactOutlivesTheGatewaysDisk`.
