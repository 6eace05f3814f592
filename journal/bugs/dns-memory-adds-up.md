# A DNS gateway's bounds on memory added up to more than it is told to have

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** 1,024 recursions could hold 640 MiB, unread replies 256 MiB at each port, and `--cache` 400 MB. A reply over TCP that never ended was not counted at all.

**The cause.** Each bound was for one query, connection or name.

**The fix.** Only 128 recursions may hold over 64 KiB, which makes 136 MiB, and a reply over TCP is paid for before it is read. Once 64 MiB is unread in all, a stranger's connection may have only 16 KiB. The cache counts each KiB of data as one more name, which makes 100 MB.

**The cost.** While a mob holds those shares, others' very large answers fail. The figures are sums of the limits: the peak of a process under all three loads at once was not measured.

**The tests.** `TestOnlySoManyWaitingQueriesHoldLargeReplies`, `TestAllStrangersTogetherLeaveOnlySoMuchUnread` and `TestACacheHoldsFewerNamesIfTheyAreLarge`.
