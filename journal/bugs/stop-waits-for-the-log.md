# A server whose log nobody read did not end on SIGTERM

**It is fixed.** A tester, a model, found it.

**How it showed.** With standard error on a full pipe, `ark dns` and `ark mirror` went on serving, but were reported not to end.

**The cause.** A server began to spool its output only once it had been set up, so any earlier line could wait for ever. An ending server also gives its reader five seconds, which may be what was seen.

**The fix.** A server spools its output from before its first line. It still waits five seconds at most for its last lines.

**The test.** cmd/ark/testdata/signals.txtar.
