# A client that retired keys served could believe them for minutes, although an honest seat was in reach

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** A quorum of retired keys answer at their old addresses, and are nearer than the one honest operator. A client that has only the first roster keeps returning their false record. By reading, an open tab of the page also ignores a roster that another tab has stored.

**The cause.** A client that is served well [asks one more seat every 30 s](judged-too-soon.md), beginning after 10 s. With 13 seats it can take six and a half minutes to reach a given one.

**The fix.** A Go client that is still making lookups a second after its first [asks every seat](../../client/internal/conn/sweep.go) that it is not connected to, one every 400 ms. With 13 seats it has asked them all five seconds later.

**The cost.** Up to 13 handshakes, once, for each such client. [A crowd's handshakes have stalled the registry before](../the-collapse.md), so the lookups that a write makes for itself do not count. No rush was measured.

**What is left.** What a client returns in its first seconds can still be false, so a program that reads once is safe only with a recent genesis file or a memory. To close that, every first read would wait for the farthest seat, or for a dead one's timeout. The JavaScript client and the page are unchanged.

**The test.** `TestAReaderThatRetiredKeysServeAsksAnHonestSeatWithinSeconds`.
