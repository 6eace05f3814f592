# A few small batches of lookups took gigabytes of a mirror's memory

**It is fixed.** A tester, a model, found it.

**How it showed.** A name with 4 KiB of `<`, listed 1,000 times in one `POST /v1/lookups`, draws 30 MB for a request of 7 kB. One address that sent 150 of those took a mirror from 35 MiB to 5.3 GiB.

**The cause.** A batch gave up its place before its reply was built, and the whole reply was encoded before the server's buffers counted it.

**The fix.** A batch's proofs are counted in the buffers before it gives up its place. The reply is then encoded one result at a time, as fast as the caller reads, and each part is charged to the caller as it leaves.
With that alone, 600 such requests still took 3.4 GiB, as garbage. A server sets the collector's percentage so that a small heap may grow by 256 MiB, and that percentage still applied to a heap that had grown. So it also sets a ceiling, of twice the size that it means the heap to reach.
The other endpoints still encode a reply before it is counted. The largest of those, a page of history, has about a megabyte, and is paid for beforehand.

**Every other large reply** was then tried. On three shared cores, 64 addresses sent a real mirror 3,000 requests for a page of history of 1 MB, 3,000 old updates that draw 70 large versions, and 6,000 lookups of 4 KiB, and read nothing. In one run of each, it went from under 20 MiB to at most 653 MiB, with buffers of 256 MiB.
`TestNoEndpointsUnreadRepliesTakeMuchMoreMemoryThanTheBuffers` holds twelve HTTP requests to a cap, and `TestNoKindOfUnreadReplyExhaustsAServer` twelve kinds of message at an operator and a mirror. Neither found a fault. [The DNS gateway](dns-memory-adds-up.md) has tests of its own. [EPP](elements-exhaust-the-epp-gateway.md) and [`ark zone serve`](transfers-exhaust-a-primary.md) each had a fault.
`ark updates` had none. It went from 37 MiB to at most 171, with 1,024 connections that each asked 1,000 times for 60 or 400 kB of records and read nothing, and under floods of over a million datagrams. `TestUnreadRepliesDoNotPileUp` holds it to a cap.

**The test.** `TestBatchesThatNobodyReadsAreNeitherEncodedNorHeldBeyondTheBuffers` and `TestASmallHeapsPercentageCannotCarryItToGigabytes`.
