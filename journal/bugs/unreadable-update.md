# A dynamic update that could not be read was answered as a query, and not logged

**Found** after the fix of [records-served-altered](records-served-altered.md), and reproduced with `nsupdate`.

**How it showed.** Given `AMTRELAY 10 1 1 203.0.113.15`, `nsupdate` said "invalid OPCODE in response to UPDATE request", and the server's log said nothing. Nothing was written.

**The cause.** The library cannot unpack that record. It answers such a message by itself, with FORMERR and the opcode of a query.

**The fix.** The server's own handler gets the header of a message that cannot be read. It answers as to an update, so that `nsupdate` says "update failed: FORMERR", and logs a reason that names this record.

**The test.** `TestAnUpdateThatCannotBeReadIsAnsweredAsAnUpdateAndLogged` fails without it.

**The cost.** `ark updates` unpacks each request twice.

**What is left.** The library cannot check the signature of such a message either. So the reply is unsigned, and `nsupdate` also says that it expected a TSIG.
