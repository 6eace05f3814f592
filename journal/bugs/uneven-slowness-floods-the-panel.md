# Honest servers that were slow, and answered out of order, got two to three times the lookups

**It is fixed.** It came with the cure of [censored-name-misses-the-panel](censored-name-misses-the-panel.md). No release had it.

**Found by** a tester, a model, on the simulated clock.

**The cause.** A lookup counted as *passed over* once its server had answered any later ask, and then went to the panel of five operators whatever the trials said. A slow server that answers out of order passes over most lookups.

**The fix.** Passing over is gone, and the trials again decide for every lookup. Two rules take its place.

- A trial succeeds if *any* server answers within its limit. Every answer takes nine operators, so the registry is not slow then. Liars who serve a reader well but for one name thus send it to the panel themselves.
- A lookup is late at a quarter of its time only if it is overdue: its server has had it for half as long again as it usually takes, and other answers have come meanwhile.

These are the names answered for each lookup, with 13 operators and 2 mirrors that all delay each answer at random. Each is a single run.

| Delay | 3 s | 2.7 to 3.3 s | 1.5 to 3.5 s | 1 to 2 s | 0.5 to 3.5 s |
|---|--:|--:|--:|--:|--:|
| before either cure | 1.5 | 1.5 | 1.9 | 3.6 | 5.1 |
| with the first cure | 1.5 | 2.7 | 4.4 | 4.8 | 6.2 |
| passed over only if overdue too; not kept | 1.5 | 1.8 | 3.0 | 4.7 | 5.7 |
| **now** | 1.5 | 1.5 | 1.9 | 1.9 | 5.6 |

**The cost.** If liars take over a quarter of a lookup's time for every name, and hold up the honest too, only one lookup a second goes to the panel, as before either cure.

**What is left.** Where some answers take under a quarter of the time and others over half, trials succeed, and the late lookups go to the panel. That is the last column, and the design.

**The test.** `TestAnUnevenlySlowRegistryIsSparedTheLateLookups`, in client.
