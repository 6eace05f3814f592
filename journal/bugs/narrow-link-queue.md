# On a very narrow link, readers can hold a tenth of an operator's votes up for over 50 ms

**It is open.** It costs time only. A model that read the documents noticed that the test had been eased.

**How it showed.** The tests of a narrow link once demanded that nine votes in ten meet a queue of 50 ms at most. That was raised to 250 ms, beside a limit on the median. Run in its first form, on a link of 500 kB/s beside eight greedy readers, the test failed in 15 runs of 84, with 52 to 108 ms.

**The cause.** The answer to one ask is 28 ms of that link, so two that leave together pass the limit. With [readers allowed to save up too little for two](../../experiments/progress/narrow-link-queue.patch), the eighth run still failed, with 87 ms. So the steering probably overshoots too.

**The test.** `TestNineVotesInTenPassStrangersOnANarrowLinkWithin50Milliseconds` has the first limit, and is expected to fail.
