# Three rare kinds of record were served otherwise than they were written

**Found by** a tester of the clients.

**How it showed.** `AMTRELAY 10 1 1 203.0.113.15` was saved, and served without its address, so that dig called the reply malformed. A URI record that was written as bytes lost a backslash. The seconds `8.001` of a LOC record were served as `8.000`.

**The cause.** All three are the library's. It takes AMTRELAY's D bit for a part of the relay's type, does not escape a URI that it unpacks, and rounds LOC's seconds down from floating point.
Our check that a record survives encoding compared two copies that had lost the same part.

**The fix.** Such an AMTRELAY or URI record is refused, and left out if it is in a name's data already. The seconds are given half a thousandth more before the library reads them, in an import too.

**The test.** `TestARecordIsServedAsItIsWrittenOrElseRefused` fails without it. The tester's `ark add` is now refused with the reason.

**Tried against it.** A tester found that `ark updates` still saved such a URI altered, since an earlier check had packed it. It was then refused, and is now saved exactly: `TestRecordsThatTheLibraryMisreadsAreSavedExactly`. `ark remove` cannot match a record that is now unreadable, and so it points to `ark edit`.

**The cost.** An AMTRELAY record with a relay and the D bit cannot be served, except by delegating its host. Our own resolver [passes such a record on](honest-replies-altered.md).
