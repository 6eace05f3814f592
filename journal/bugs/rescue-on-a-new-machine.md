# After a rescue on a new machine the operator could not reach its data directory

**Found by** a tester of the operator's tools, at 6567bc0e.

**How it showed.** On a machine with no /var/lib/ark, root halted and applied a rescue, and ran the guide's `chown`. The operator then exited with "mkdir /var/lib/ark/0: permission denied". Nothing was lost.

**The cause.** The missing parents of a data directory were made with its own mode, 700, and stayed root's.

**The fix.** An operator's commands make the parents with mode 755. The data directory is as private as before. The guide's step also has a `chmod`, since a strict umask narrows that mode. It costs nothing.

**The test** is `TestOnlyTheDataDirectoryItselfIsMadePrivate`. The first case was run again on real processes, without the `chmod`, and the operator started.
