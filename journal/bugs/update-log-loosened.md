# The log did not name the type of a record that made an update unreadable

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** `TestAnUpdateThatCannotBeReadIsAnsweredAsAnUpdateAndLogged` had stopped demanding the type, except for AMTRELAY.

**The cause.** Of a message that the library could not read, the server saw only the header.

**The fix.** It is told the type of the first unreadable record too, and the test demands that in every case.

**The test's first form** still fails, and must: its AMTRELAY record is lawful, and `TestRecordsThatTheLibraryMisreadsAreSavedExactly` demands that it is saved. The test sends that record less its last byte, over UDP and TCP.
