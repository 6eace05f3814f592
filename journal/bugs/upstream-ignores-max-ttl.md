# With `--upstream`, an answer could carry a week's TTL

**It is fixed.**

**Found by** a tester, a model, on real processes.

**How it showed.** A manager delegated a name to its own server, which gave a TTL of a week. After `ark dismiss`, dnsmasq in front of the gateway went on giving the manager's address.

**The cause.** The resolver's records went into the reply without the cap.

**The fix.** `--max-ttl` caps them too, as its help says.

**The cost.** Names outside .ark are capped as well, so a cache asks for them more often. A full resolver that follows a delegation by itself keeps that server's records for as long as its own settings allow.

**The test.** `TestOtherServersCannotSpeakForTheRegistry`, which had expected the uncapped TTLs.
