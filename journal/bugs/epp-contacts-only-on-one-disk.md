# An EPP gateway that was restored from a backup showed old contacts, and a lost disk lost them

**Found by** a model that read the documents.

**How it showed.** A contact's update gets 1000. After a restore, `info` shows the contact as it was before. The same holds for messages, hosts outside the registrar's domains, and unlocked hosts that their own domain does not publish.

**The cause.** Only the gateway's store has them, and nothing tells it that it is old.

**One disk has no cure.** Take two runs that restore the same backup, and differ only in a contact's update after it. The restored directories are equal, so the gateway can answer both rightly only if the update has left the machine. The only other party is the ledger, which is public for good, and which contacts are promised never to reach.

A counter in the ledger would bring nothing back. It would only let the gateway refuse every contact after a restore, and would need a name of its own and a write for each command. It was not built.

**The cure.** The store is two databases, in `--dir` and `--copy`. Each transaction goes to both, and both are synced before a reply. Each counts the transactions of every run of the gateway, so a start can tell which has all that the other has, and refuses two that have gone apart.

A default beside `--dir` would be on the same disk, and a warning would prevent nothing, so the gateway does not start without `--copy`. A registry on loopback is exempt. Encrypted contacts in the ledger would need no second disk, but could never be erased.

**The tests.** `TestContactsAndMessagesOutliveEitherDisk`, `TestAnotherGatewaysCopyIsNeitherUsedNorReplaced` and `TestAnEPPGatewayOfARealRegistryNeedsASecondDirectory`.
