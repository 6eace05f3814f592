# Nobody was asked for the vouch that a draw's window waited for

**It is fixed.** No release had it.

**Found by** a tester, a model, on real processes.

**How it showed.** One machine booted during draws, beside four liars. No claim had been saved 37 s later, and neither `ark status` nor `/readyz` called for a person.

**The cause.** It came with the fix of [third-boot-calls-for-a-person](third-boot-calls-for-a-person.md): an operator asks for no vouch while checkpoints keep coming. They also keep coming while a window waits for that very seat.

**The fix.** Those checkpoints do not count, so the operator asks after 8.5 s of them. It costs nothing else.

**The test.** `TestAnOperatorAsksForAVouchWhileAWindowWaitsForIt` in the simulator.
