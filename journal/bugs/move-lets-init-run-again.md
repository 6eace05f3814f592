# After `move in` on a restored disk, `init` accepts a key that has run

**It is open.**

**Found by** a tester, a model.

**How it showed.** The data directory and the keep were put back from a backup made just after `init`, with no reboot. After `move in`, and with the directory deleted, `init` succeeded. Without `move in` it refuses the key. At the start the peers showed that they had begun, and the operator rejoined, so no second vote was seen. The operator is as exposed as after a reboot, and only in the key's first epoch.

**The cause.** With the keep restored, only the note in memory shows that the key has run, and `RanSinceBoot` reads that from the note's trust. `stamp` replaces a note that does not describe the directory with a doubted one. By the code, `move out` and a start that is never proven do the same.

**What a fix needs.** The note must say that the key has run apart from what it says of the log. That changes its format, and the last release's notes must still be read, or an upgrade costs a rejoin. No fix has been tried. Three shorter ways were considered:

- Refusing `init` beside any doubted note would also refuse a key that was only prepared and moved.
- A fourth value of `Trust` would pass for trusted in an earlier build.
- Setting `RanUnder` in the keep would silence the check for lost rosters.

`whyWait` also reads `RanSinceBoot`, to skip a wait for the peers, and must not skip it after a move.

**The test.** `TestTheMemoryKnowsThatAKeyHasRunAfterAMoveIn`, which is expected to fail.
