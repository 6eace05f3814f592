package node

import (
	"cmp"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
)

// CameAt tells the node when the votes or the block that it is about to Receive were read from their socket. That serves only to time
// the votes which they cause.
func (n *Node) CameAt(at time.Duration) {
	if w := n.world; w.Begin() {
		w.Time(world.Inbox, at)
		w.Cause = min(at, cmp.Or(w.Cause, at))
	}
}
