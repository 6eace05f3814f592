# Answers wait for room

**The problem.** `Send` never blocks, and a queue that overflows ends its connection. That suits replies which follow their requests at once, since the server can stop reading. But a write or a watch is answered long afterwards, and a window's 400,000 answers fall due together. Three bugs came of that: [watches](bugs/watches-end-the-porter.md) and [writes](bugs/writes-end-the-porter.md) ended the porter, and [a registrar was told of 1 to 3% of its winners](bugs/draw-winners-never-told.md).

**The options.** Only the last was built. The others were rejected by arithmetic.

| Option | Why not |
|---|---|
| Drop the client whose answer finds the uplink full, as watches did | It saves the porter, but an honest registrar is the first to be dropped |
| Refuse a write unless its largest answer would fit the client's queue | That is 18,000 claims a draw for each connection, and three such clients still overflow the buffers that all share |
| Send each client a fixed rate | Strangers get only what the link has to spare, so no rate is both safe and quick |
| Queue the messages themselves in the server | An answer that is read from the ledger has 5 kB of its own, so 400,000 would take 2 GB |
| Credits for each relayed client | It needs an acknowledgement for ordinary traffic too, and the operator never learns that a relayed client has gone |
| **Hold what it takes to make the answer, and have relays name only their slow clients** | |

**The design.** `admission/owed.go` has a line for each client that is backed up, and all its bounds. The paced queue for repeats of a draw's outcomes, which had a bound in items only, is now a part of it. `transport.IsBackedUp` gives a connection a 32nd of the free room, after Choudhury and Hahne, so 16,000 slow clients together stay within the buffers. The loop reads that without a lock. It cannot see what is still in the outbox, so that counts as full at 4 MB.

A Stall is a new type of message, which an older operator ignores. An ordinary rush sends none.
