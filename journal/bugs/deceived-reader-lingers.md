# A client that retired keys serve can believe them for minutes, although an honest seat is in reach

**It is open.**

**Found by** a model that read the documents.

**How it shows.** A quorum of retired keys answer at their old addresses, and are nearer than the one honest operator. A client that has only the first roster keeps returning their false record. By reading, an open tab of the page also ignores a roster that another tab has stored.

**The cause.** A client that is served well [asks one more seat every 30 s](judged-too-soon.md), beginning after 10 s. With 13 seats it can take six and a half minutes to reach a given one.

**What might fix it.** Ask every seat at the start. That is 13 handshakes for each new client, and [a crowd's handshakes have stalled the registry before](../the-collapse.md), so it must be measured in a rush. It has not been tried.

**The test.** `TestAReaderThatRetiredKeysServeAsksAnHonestSeatWithinSeconds`. The page's part has none.
