# SIGHUP ended every server

**It is fixed.** A tester, a model, found it.

**How it showed.** The signal ended an operator, a mirror and `ark dns` at once, with no line in the log. systemd takes that for a clean exit, so it started none of them again.

**The cause.** Nothing caught the signal.

**The fix.** The six commands that serve catch it from their beginning, and go on. `ark dev` still ends with its terminal.

**The test.** cmd/ark/testdata/hangup.txtar.
