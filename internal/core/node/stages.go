package node

import (
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
)

// CameAt tells the node when the votes or the block that it is about to Receive were read from their socket. The votes which they
// cause are timed from then, and Hurry casts them.
func (n *Node) CameAt(at time.Duration) {
	if w := n.world; w.Begin() {
		w.Time(world.Inbox, at)
		w.Cause = at
	}
}

// ReceiveRead is Receive for a message that was read from its socket at some time.
func (n *Node) ReceiveRead(at time.Duration, from int, m wire.Message) {
	n.world.Read = at
	n.Receive(from, m)
	n.world.Read = 0
}

// A decision is a block whose winners have yet to be certified.
type decision struct {
	height uint64
	at     time.Duration
}

// timeDecision is called for each block as the log decides it.
func (t *term) timeDecision(height uint64) {
	if t.log.Voting > 0 {
		t.Counters.Stages[world.Block].Add(t.log.Voting)
	}
	t.decisions = append(t.decisions, decision{height, t.Now})
}

// timeFold is called after each turn of the fold.
func (t *term) timeFold() {
	for len(t.decisions) > 0 && t.decisions[0].height <= t.fold.Finished() {
		t.Time(world.Fold, t.decisions[0].at)
		t.decisions = t.decisions[1:]
	}
}
