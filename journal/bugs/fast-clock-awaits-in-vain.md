# A client whose clock is fast cannot wait for a new checkpoint

**It is open.** It gives a refusal that names the clock, and no wrong answer.

**Found by** a tester, a model, by reading [the fix](list-key-misses-a-saved-transfer.md) that brought it in.

**How it shows.** With a clock that is a minute ahead, `AwaitCheckpoint` fails after the 15 s of the default timeout. `ark list --key`, a watch's heartbeat and EPP's check before a delete all make that call. It was shown in one process, on a simulated clock.

**The cause.** A checkpoint counts as new if its time is later than the call, by this machine's clock.

**What was weighed.**

| Way | Why not |
|---|---|
| Count only the checkpoints' numbers | In a standstill a mirror can bring out old ones, one by one. |
| Wait for two beyond the newest that nine operators show | Liars can keep their own signatures back, and so hold certificates that no honest operator has. A client with a good clock could then be told a wrong answer. |
| Ask nine operators for their time, and take the fifth lowest | That is sound, and is the cure to build. But no message has an operator's time, and a Status that had it could not be read by older clients, so it needs a new request that older operators are never sent. |

**What to do.** Set the clock.

**The test.** `TestAClientWhoseClockIsFastCanAwaitACheckpoint` in client is expected to fail.
