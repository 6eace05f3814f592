# The Go client called an edit done that was made in the record itself

**Found by** a tester of the clients, on real processes.

**How it showed.** A program put new data into the record that it had looked up, and gave both to `Set`. That returned no error, and wrote nothing. By reading, `Transfer` did the same for a key that was replaced in place.

**The cause.** The edit seemed to change nothing, and the record's old digest matched the registry's. Only the path that signs checked that a record is intact.

**The fix.** Such a call is refused with `record.ErrEdited`.

**The test.** `TestAnEditThatWasMadeInTheRecordItselfIsNotCalledDone` in client.

**The cost.** One hash, for an edit that changes nothing.
