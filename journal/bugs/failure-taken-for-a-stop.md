# A server that failed could exit as if it had been told to stop

**How it showed.** Three testers saw five operators in all log "stopped" and exit with 0, though they had sent no signal. One of them then found by reading that any error which wraps a cancellation ended a server in that way. The units do not start it again after that.

**Whether that was the cause is not known.** Nobody found a path to it in an operator. Two of the exits came in the same second, in unrelated registries, on a machine where another script signalled the ids of processes that had long ended, so stray signals are the likelier cause. None recurred in runs that traced signals.

**The fix.** A cancellation counts as a clean end only if the server was told to stop. The line "stopped" now names the signal.

**The test.** `TestAServiceEndsWellOnlyIfItWasToldToStop`.

**The cost.** Nothing.
