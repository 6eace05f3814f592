# An EPP gateway that is restored from a backup shows old contacts, and a lost disk loses them.

**It is open.** It was found by a model that read the documents.

**How it showed.** A contact's update gets 1000. After a restore, `info` shows the contact as it was before. The same holds for messages, hosts outside the registrar's domains, and unlocked hosts that their own domain does not publish.

**The cause.** Only the gateway's store has them, and nothing tells it that it is old.

**Why it stays.** A gateway with one disk has no fix. Take two runs that restore the same backup, and differ only in a contact's update after it. The restored directories are equal, so the gateway can answer both rightly only if the update has left the machine. The only other party is the ledger, which is public for good, and which contacts are promised never to reach.

A counter in the ledger would bring nothing back. It would only let the gateway refuse every contact after a restore, and would need a name of its own and a write for each command. It was not built. The cure is a second copy of the directory, such as a replicated volume.

**The test.** `TestAContactOutlivesTheGatewaysDisk`.
