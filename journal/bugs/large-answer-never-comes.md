# `ark updates` gave no reply to a query whose answer was over 64 KiB

**It is fixed.**

**Found by** a model that read the code.

**How it showed.** A name with 17 WKS records of 4 kB was asked for over TCP, and the tool heard nothing.

**The cause.** The library refuses to write such a message, and the error was dropped.

**The fix.** The query gets SERVFAIL, and the log says why. A transfer is still one message, so it fails too.

**The cost.** None.

**The test.** `TestAQueryWhoseAnswerFitsNoMessageFailsAtOnce`.
