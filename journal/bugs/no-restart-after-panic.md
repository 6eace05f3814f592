# systemd would not restart a service that had panicked

**Found by** the review of d98578b, in its part on crashes and exhaustion.

**How it showed.** The units do not start a service again after exit status 2, which `ark` gives for a bad configuration. Go gives the same status after a panic, or when it runs out of memory.

**The fix.** The units set `GOTRACEBACK=crash`, so a panic ends in SIGABRT, after which systemd starts the service again.

**What was tried against it.** That signal asks for a core dump, which would hold the keys, and Linux ignores `LimitCORE=0` when it pipes dumps to a handler. So every server now marks itself as not dumpable, and then no dump is made.
The traceback shows no key either, since a key is passed as a pointer to a function.

**The tests.** `TestTheUnitsStartAServiceAgainAfterACrash` panics under each unit's environment, and `TestAServerThatCrashesDumpsNoKeys` checks the mark.

**The cost.** Only root can attach a debugger to a server.

**An independent attempt to break it** sent SIGSEGV to an operator that ran as another user under the units' environment. It ended by SIGABRT, and started again with its memory. The mark does not keep it from reading its own metrics of the process.

**What is left.** systemd has not run the units here. That it restarts after a signal is taken from its manual.
