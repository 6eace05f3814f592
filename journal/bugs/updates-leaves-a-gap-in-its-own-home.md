# One dynamic update that was saved after its timeout kept `ark renew` from putting back all the later ones

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** An update got SERVFAIL and was saved, and two more got NOERROR. A rescue left all three out, and `ark renew` waited for the first for good.

**The cause.** `ark updates` stores no pending record, and kept only the certificates of writes that it saw end.

**The fix.** Before it judges an update, it keeps the certificate of the version that it has read, unless the home has it.

**The cost.** One more read of the home for each update, and one more file after each change that was made elsewhere. A command in that home does not do the same.

**The test.** `TestAnUpdateKeepsTheCertificateOfTheVersionThatItFollows` in internal/gateway/updates.
