# The rehearsal of an upgrade passed though the older program crashed once on the way back

**It is fixed.** It came with the cure of [upgrade-rehearsal-always-fails](upgrade-rehearsal-always-fails.md), and no release had it. A tester, a model, found it with a wrapper that crashed once.

**The cause.** The trial start of the older program dropped every crash, and not only a refusal.

**The fix.** Any exit but a refusal of a newer format counts against `no-crash`.

**The test.** `TestOnlyAnExitOverANewerFormatIsARefusal`, in cmd/arkcheck/internal/loopback.
