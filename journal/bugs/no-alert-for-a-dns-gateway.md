# No alert fired for a DNS gateway that was down, or failed every query

**It is fixed.**

**Found by** a tester, a model, who read the rules.

**How it showed.** The manual has gateways scraped as the job `ark-dns`. A dead one, or one that answered only SERVFAIL, matched no rule.

**The cause.** The rules were written for operators and mirrors alone.

**The fix.** `ArkDNSDown` pages after two minutes. `ArkDNSFailing` opens a ticket when a gateway has failed more queries than it has answered for six minutes. That is longer than the window of its rates, so one failure at an idle gateway raises nothing.

**The cost.** A client can raise the ticket on purpose at a quiet gateway.

**The test.** `watching.txtar` in cmd/ark. `kit.txtar` checks that a real gateway exports the metric.
