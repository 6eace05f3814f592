# A mute operator passed /readyz again for 5 s when its connections timed out

**It is fixed.** A tester, a model, found it.

**How it showed.** With the packets of four operators dropped, `ark status` counted 9, 13 and 9 as live.

**The cause.** A broken connection took its unanswered probe with it, so the patience began again.

**The fix.** The probe counts until the peer answers another.

**The cost.** None.

**The test.** `TestASilentPeerStaysUnreachedWhenItsConnectionsBreak`, in internal/server/operator.
