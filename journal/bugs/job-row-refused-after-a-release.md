# On another machine, a job's saved row is refused once its name server's name has been released

Nothing was lost or written twice, and the home that ran the job still reported the row as saved.

**Found by** a tester, a model, with real processes.

**The symptom.** `ark bulk claim rows.csv --job w` saves a row with `@ NS ns1.host.ark.`, and then host.ark is released. From another home the same command exits with 2 and writes no row, where it should report that row's version. Without the release it does.

**The cause.** A job checks each row's references before it seeks the row's id. A claim's references are also pinned before its id is sought.

**The cure.** Both places call `Turn.Find` before they refuse the row, as [`ark claim` does](job-claim-refused-after-a-release.md).

**The test.** `TestASavedRowIsToldItsVersionThoughItsServersNameHasBeenReleased`.
