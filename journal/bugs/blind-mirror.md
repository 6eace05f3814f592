# A mirror that could prove nothing said that it was ready

**Found by** the review of d98578b, in its part on the runbook.

**How it showed.** With five operators paused for minutes, a mirror refused every lookup. `/readyz` said "ready" throughout, and no alert fired. Nor did one for a warrant that was about to end.

**The cause.** Readiness was set once and never cleared, and the only alert counted open connections.

**The fix.** A mirror cannot tell being cut off from an outage, so one probe cannot serve both. `/freshz` is true while it has caught up and has heard from 9 operators within 10 s. `/readyz` is true while it can show certified records.
The alerts `ArkMirrorStalled` and `ArkWarrantExpiring` are new.

**Tried against it.** The first cure made `/readyz` false without a quorum. An outage would then have taken every mirror out of its load balancer, with the certified records that readers are promised. It also missed connections that were open and silent.

**The tests.** `TestInAnOutageAMirrorIsServingButNotProving`, and the scripts `unready` and `watching`.

**The cost.** None.

**An independent attack.** By reading, it tried liars who show a checkpoint far ahead, to make `/freshz` false. Five honest operators have signed any that is credible, so it cannot be far ahead of them.

**What is left.** A balancer that probes only `/readyz` keeps a mirror that is cut off, whose readers must turn to another. [The guide](../../docs/operating.md#running-a-mirror-or-a-gateway) says how to use both probes.
