# `ark updates` on an empty or old disk applied an update twice

**How it showed.** A tester of the clients found it with stock `nsupdate`, six times in six. The reply to one update was lost, a second update was saved, and the server was started again with an empty or restored `--dir`.
The tool's repeated datagram was applied again, and undid the second update. With a prerequisite it was told YXRRSET, though it had been saved.

**The cause.** Only a file told the server what it had taken before, and a missing or old file looks like a server that has taken nothing.

**The fix.** A server refuses all that was signed before it started. That alone would leave tools whose clocks are ahead, so it applies no update before the time of signing has come by its own clock. The file stays, for a clock that is set back.

**The tests.** `TestAnUpdateIsNotAppliedAgainByAServerThatHasLostItsDirectory`, and `TestAnUpdateIsRefusedAfterARestartThoughTheClockHasBeenSetBack` for the file. In the tester's script the repeated datagram now gets SERVFAIL, with an empty disk and with an old one, and the second update stands.

**The cost.** An update from a tool whose clock is ahead waits for as long, and beyond ten seconds is refused with BADTIME, where five minutes were allowed. A tool whose clock is behind is refused for as long after each start. A start takes up to a second longer.
The other whole cure was to refuse every update for five minutes after each start.

**What no server can tell.** If it has lost the file *and* its clock has been set back, it has nothing to go by. And if it has lost the file, an update that it refused as too early can be applied once, should somebody send a copy when its time has come.

**Since then** the second gap has been closed, and the first narrowed: see [update-replays.md](../update-replays.md).
