# On another machine, a job's saved row is refused once its name server's name has been released

**It is open.** Nothing is lost or written twice, and the home that ran the job still reports the row as saved.

**Found by** a tester, a model, with real processes.

**The symptom.** `ark bulk claim rows.csv --job w` saves a row with `@ NS ns1.host.ark.`, and then host.ark is released. From another home the same command exits with 2 and writes no row, where it should report that row's version. Without the release it does.

**The cause.** A job checks each row's references before it seeks the row's id. A claim's references are also pinned before its id is sought.

**A cure** is to call `Turn.Find` for a row that is refused in this way, as [`ark claim` does](job-claim-refused-after-a-release.md). It has not been tried. Until then, take the row out of the file.

**The test.** `TestASavedRowIsToldItsVersionThoughItsServersNameHasBeenReleased` is expected to fail.
