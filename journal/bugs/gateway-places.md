# A few callers could hold all of a gateway's places, or draw a whole history

**Found by** the review of d98578b, which had the places as a lead. Who found the rest is not recorded.

**How it showed.** In the simulated cluster, eight addresses with 32 requests each held all 256 places for claims, with envelopes that cannot be opened, or for histories, with a version that does not exist. Callers had the gateway make 681 connections to one seat in 2 s, which is nearly all of its budget there. And an old update drew every later version of its name.

**The cause.** A source could have an eighth of each queue, however full it was. A forwarded claim, a stale lookup, a large reply and the proof of an old outcome all cost the caller what a lookup does.

**The fix.** No source gets more places than stay free. Forwarded claims make at most 125 connections a second to one seat. The outcome of an update is shown only up to 256 versions back, and is paid for as history. [The threat model](../../docs/security.md#what-a-request-costs) has every price.

**Tests.** Those of `internal/gateway/httpapi/costs_test.go`.

**The cost.** An update that is more than 256 versions old gets 504, and its owner must read the history. A gateway passes on at most 125 claims a second to any seat but its own.

**Tried against it.** A source's first request always waits for its turn, so a mob cannot keep it out by asking quickly.

**What is left.** A mob with over 256 addresses makes everyone wait.
