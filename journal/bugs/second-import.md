# A second import silently took the place of the first

**How it showed.** A tester of the operator's tools found by reading that `ark genesis import` accepted a genesis file which had an import already. The new file committed to the second batch of names alone.

**The cause.** Nothing checked for an earlier import.

**The fix.** The command refuses such a file, and says what to do.

**The test.** `ceremony.txtar`, in cmd/ark.

**The cost.** Nothing.
