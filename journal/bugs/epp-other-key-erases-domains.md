# An EPP gateway that was started with another key erased its domains.

**It is fixed.** It was found by a tester, a model.

**How it showed.** With `--key` forgotten, a mere `info` removed a domain from the store, and `poll` said that it had been transferred away. Its contacts, locks and held servers were gone for good.

**The cause.** A read dropped whatever the present key could not sign for.

**The fix.** Each stored domain names the key that held it, and goes only when the ledger shows that it has left that key. One that leaves is set aside, and comes back if the gateway is later started with the key to which it went. To refuse another key at the start was rejected, since a registrar must be able to change its key.

**The test.** `TestARunWithTheWrongKeyErasesNothing` and `TestDomainsFollowTheRegistrarToItsNextKey`.
