package node

import (
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
)

// CameAt tells the node when the votes or the block that it is about to Receive were read from their socket. The
// operator's own votes in response are timed from then, and Hurry casts them.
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
func (sess *session) timeDecision(height uint64) {
	if sess.log.Voting > 0 {
		sess.Counters.Stages[world.Block].Add(sess.log.Voting)
	}
	sess.decisions = append(sess.decisions, decision{height, sess.Now})
}

// timeExecutor is called after each turn of the executor.
func (sess *session) timeExecutor() {
	for len(sess.decisions) > 0 && sess.decisions[0].height <= sess.executor.Finished() {
		sess.Time(world.Execute, sess.decisions[0].at)
		sess.decisions = sess.decisions[1:]
	}
}
