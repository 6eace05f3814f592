# After a rescue, a command that could not read a left-out write's certificate took its version

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Reads of `2.cert` gave EIO during one `ark add`, which saved a rival as version 2. With the disk sound again, `ark renew` exited with 3.

**The cause.** The guard of the commands and of `ark updates` took any error for the lack of a certificate.

**The fix.** [The guard that has replaced it](updates-buries-a-write-behind-a-gap.md) refuses the write, and names the file.

**The cost.** None.

**The test.** `TestAnUnreadableCertificateIsNotTakenForNone` in internal/cli/own.
