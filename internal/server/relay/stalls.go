package relay

import (
	"maps"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A relay must read its uplink however slowly any client reads, since all of them share it. A client that is owed many
// outcomes would then overflow its own queue, and lose them all with its connection. So the relay tells the operator
// which clients are backed up, and the operator holds their outcomes meanwhile.

// stallsEvery is how often a relay looks whether its stalled clients have room again.
const stallsEvery = 10 * time.Millisecond

// noteStall tells the operator if a caller's connection has just become backed up.
func (r *Relay) noteStall(c *Caller) {
	if !transport.IsBackedUp(c.client) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stalled[c] || r.uplink == nil {
		return
	}
	if r.stalled[c] = true; !r.watchesStalls {
		r.watchesStalls = true
		time.AfterFunc(stallsEvery, r.endStalls)
	}
	r.uplink.Send(&wire.Stall{Client: c.number})
}

// endStalls tells the operator of the stalled callers that have room again, or have gone.
func (r *Relay) endStalls() {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.stalled, func(c *Caller, _ bool) bool {
		isOver := c.gone || !transport.IsBackedUp(c.client)
		if isOver {
			r.uplink.Send(&wire.Stall{Client: c.number, Over: true})
		}
		return isOver
	})
	if r.watchesStalls = len(r.stalled) > 0; r.watchesStalls {
		time.AfterFunc(stallsEvery, r.endStalls)
	}
}
