# After its clock was set back, a client took a silent server for one that had just spoken

**It is fixed.**

**Found by** a model that read the code.

**How it showed.** With the clock set back by an hour, a server that had said nothing for a minute had been quiet for −59 minutes. It would be neither probed nor hung up on. By reading, a reply that had stopped halfway counted as arriving for as long.

**The cause.** Both moments were kept as Unix times.

**The fix.** They keep their monotonic readings. A server's silence is the longer by either clock, so a suspension still counts.

**The cost.** One small allocation for each message that a client gets.

**The test.** `TestASilentServerIsNoticedAfterTheClockIsSetBack` in client/internal/conn. A test cannot step its own clock, so the halfway reply has none.
