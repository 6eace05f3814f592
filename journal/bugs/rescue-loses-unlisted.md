# A rescue gives up a saved write if all its honest signers have lost their disks, and nobody hands it in

**It is open.** A model that read the documents found it.

**How it shows.** Five honest operators and four liars certify a write, and the five lose their disks before a checkpoint has spread it. The plan does not list it. Its owner, who did not hand the certificate in, is told by `ark renew` that it was given up.

**Why it stays.** The plan's sources are the same, byte for byte, as if the write had never been made, and it may be of any name. So a plan that kept its slot would have to freeze the next version of every name, and every free name, until a certificate that need not exist had come. To let a late certificate overrule what was saved since the rescue would lose that write instead.

**The test.** `TestASavedWriteThatNoSurveyShowsIsKeptForItsCertificate`, in internal/server/rescue, is expected to fail.
