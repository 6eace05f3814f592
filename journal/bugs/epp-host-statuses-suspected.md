# An EPP host lost its statuses when its domain came to the gateway, and showed the wrong one while it was being deleted.

**It is fixed.** It was found by a model that read the code.

**How it showed.** A domain could be deleted in spite of its host's `clientDeleteProhibited`, and a host's pending delete showed as `pendingUpdate` or `ok`. [The attack on the gateways](../attack-outside-the-core.md#what-gave) has the cases.

**The cause.** A host is stored in its domain if that is the gateway's, and otherwise by itself. Nothing moved it from one place to the other.

**The fix.** Hosts move with their domain, and keep one receipt wherever they are stored. That needed new keys in the store, so one of the first format is converted when it is opened.

**The test.** `TestAHostKeepsItsIDAndStatusesWhenItsDomainComesOrGoes`, `TestQueriesShowWhatIsPendingForAHost`, `TestAHostsOldDeleteIsNoRepeatOnceItsDomainHasComeAndGone` and `TestAStoreOfTheFirstFormatOpensWhole`.
