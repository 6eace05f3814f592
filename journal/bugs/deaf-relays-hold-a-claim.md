# A claim was thought to have no outcome when the seats' relays cannot hear their operators

**It is no bug.**

**Found by** a model that read the documents.

**How it showed.** In a test, the relays of all four seats heard no message from their operators. A new client's claim had no outcome after 15 s.

**The cause** was the test. A relay hangs up on its writers when its operator's connection has brought nothing for five seconds. The test threw messages away inside the relay, after the connection had delivered them, which no network can do.

**What really happens.** With the bytes lost on the link, the same claim is saved after 5.4 s on the simulated clock, by unchanged code. A relay that hears its operator and withholds the reply is a liar. A client gets past as many of those as seats may lie, and [leaves one](../the-clients-path.md#the-test-that-hung) after 16 s.

**The test.** `TestAClaimGetsPastDeafRelaysInTheTimeOfACommand` in client loses the bytes, and keeps the limit of 15 s.
