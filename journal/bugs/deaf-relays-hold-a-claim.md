# A claim ends with its outcome unknown when the seats' relays cannot hear their operators

**It is open.**

**Found by** a model that read the documents.

**How it shows.** The relays of four seats answer pings and pass writes on, but hear nothing from their operators, who are well. A new client's claim has no outcome after 15 s.

**The cause.** A client hedges a write to other seats, but reaches each by its relay. It [leaves a relay](../the-clients-path.md#the-test-that-hung) only when that has held a write for 16 s, which is longer than an honest one does.

**What might fix it.** A relay could hang up on its writers when its operator has been silent for a few seconds. Or the client could hedge to the operator sooner, though in a rush that would send the crowd to the links that relays protect. Neither has been tried.

**The test.** `TestAClaimGetsPastDeafRelaysInTheTimeOfACommand`.
