# The manual's rehearsal of the upgrade from 691265f4 said that three promises were broken

**It is fixed.** A tester, a model, found it on real processes.

**How it showed.** `arkcheck --arklab OLD --upgrade-to NEW` upgraded all 13 operators, and then failed `no-crash`, `progress` and `equal-roots`.

**The cause.** It took two operators back on their own directories. 691265f4 rightly refuses the newer log and exits, and the check took that for a crash.

**The fix.** It first tries the older program. If that exits over a newer format, the seat returns to the newer program, as the manual says. Any other exit still counts as a crash. The tester's run now passes.

**The cost.** One more restart of each of the two seats.

**The test.** `TestOnlyAnExitOverANewerFormatIsARefusal`, in cmd/arkcheck/internal/loopback.
