# A Go program with its own dialer was refused long after an outage

**It is fixed.**

**Found by** a tester, a model, at 691265f4.

**How it showed.** A program set `Config.Dial` to a plain `net.Dialer`, and its packets were dropped for 56 s. Its calls were refused for up to 28 s more, while new clients were served within 3 s.

**The cause.** Only the default dialer had a timeout. A dial that began in the outage waited for the kernel's next SYN, and a server that is being dialled is not dialled again.

**The fix.** Every connection goes through [one function](../../client/internal/conn/dial.go), which gives any dialer a context of five seconds.

**The cost.** A proxy that always takes longer than that to connect cannot be used. A dialer that ignores its context is not bounded.

**The test.** `TestADialThatBeganInAnOutageDoesNotOutlastIt`.
