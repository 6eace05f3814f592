# Editing a record's priority in the form changed its target

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** `@ MX 10 mx1.mail` was saved as `@ MX 20 mx1.mail.`, which is another host.

**The cause.** The form added a final dot to the target of any edited value.

**The fix.** A target gets no dot if it ends as the row's saved one does, or has records in the name. The mirror's mending may not add one to a saved target either. The same mistake was in removing a set's first row, which took the TTL of the others with it: the form writes that into the next row.

**The cost.** To turn a saved relative target into a whole one, type the dot.

**The test.** js/test/form.test.js.
