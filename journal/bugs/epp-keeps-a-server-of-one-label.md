# EPP could not remove a name server of one label

**It is fixed.** It was found by a tester, a model.

**How it showed.** A name was claimed with `@ NS nameserver.`, and a `rem` of that server got 2005.

**The cause.** A server to remove was checked like one to add. The note of a hold was too, so a gateway that had lost its store would not have believed it.

**The fix.** A command may remove any server that the domain has, and a note may hold any that a record can.

**The test.** `TestAServerThatNoCommandCouldAddCanBeHeldAndRemoved`.
