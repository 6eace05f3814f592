package node

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// An operator that has forgotten what it said is one more liar, and an old disk looks like a good one. So every start
// waits for the peers' pulses, which carry the newest header that they have of this operator.
//
// If one is newer than the disk, or there is no disk, the operator announces a new incarnation. Each peer stores that,
// lists it in all its later headers, and clears the operator once every slot that it had voted in before is in a
// checkpoint. After 9 have, no forgotten vote can matter. A quorum that holds one needs 8 others that did not know of the
// new incarnation, one of them honest and among the 9, and so is for a slot in the checkpoint.
//
// A seat's new holder joins in the same way.

const (
	// startGrace is how long a start waits for the rest, once enough peers have answered.
	startGrace  = time.Second
	rejoinEvery = 500 * time.Millisecond
)

type recovery struct {
	lost   bool
	frames []frame // the log as it was found, until it is replayed or discarded

	answered roster.Set // peers with their memory, whose pulse has come
	enoughAt time.Duration
	// seen is the highest incarnation of this operator's that the peers have shown.
	seen uint64

	announcing bool
	nextRejoin time.Duration
	cleared    [roster.MaxSeats]*clearance
}

type clearance struct {
	header     *cert.Header // the peer's own
	checkpoint uint64
}

// A barrier is a peer's request to be cleared.
type barrier struct {
	incarnation uint64
	frame       uint64 // the first whose batch knows of it
}

// hearOwnHeader takes a header that was signed with this operator's key.
func (n *Node) hearOwnHeader(h *cert.Header) {
	own := n.peers[n.self].newest
	if own != nil && (h.Compare(own) < 0 || h.Signature == own.Signature) {
		return
	}
	r := &n.recovery
	r.seen = max(r.seen, h.Incarnation())
	knownLost := n.state == wire.Starting && r.lost || n.state == wire.Recovering && h.Incarnation() < n.wal.incarnation
	if knownLost || n.state == wire.Retired {
		return
	}
	n.cfg.Log.Warn("the peers hold a batch of this operator's that its disk does not", "incarnation", h.Incarnation(), "number", h.Number)
	n.loseMemory()
}

// loseMemory drops all that the operator thinks it has said, since that is only a part.
func (n *Node) loseMemory() {
	n.witness.close()
	for _, s := range n.all {
		if !s.gone {
			n.forget(s)
		}
	}
	w := &n.wal
	n.all, n.open, n.checkpoints.unlisted = nil, nil, 0
	w.next, w.entries, w.sent, w.dirty = frame{Number: w.next.Number}, nil, nil, true
	n.state, n.recovery = wire.Starting, recovery{lost: true, seen: n.recovery.seen}
}

func (n *Node) reviewRecovery() {
	switch n.state {
	case wire.Starting:
		n.start()
	case wire.Recovering:
		n.rejoin()
	case wire.Live:
		n.clearPeers()
	}
}

func (n *Node) start() {
	r := &n.recovery
	if r.answered.Len() < n.size.Quorum()-1 {
		return
	}
	if r.enoughAt == 0 {
		r.enoughAt = n.now
	}
	if r.answered.Len() < int(n.size)-1 && n.now < r.enoughAt+startGrace {
		return
	}
	if !r.lost {
		if n.ledgerReady(n.checkpoints.reached) {
			n.goLive(r.frames)
		}
		return
	}
	w := &n.wal
	if w.writing {
		return // a batch of the old incarnation
	}
	w.incarnation, w.speak = max(w.incarnation+1, r.seen+1, n.cfg.Epoch), true
	n.state, r.announcing, r.frames = wire.Recovering, true, nil
	n.counters.Recoveries++
	n.cfg.Log.Info("recovering from lost memory", "incarnation", w.incarnation)
}

// ledgerReady reports whether the ledger is at rest, at this checkpoint or later.
func (n *Node) ledgerReady(number uint64) bool {
	return n.checkpoints.writing == 0 && n.cfg.Ledger.Checkpoint() != nil && n.checkpointNumber() >= number
}

func (n *Node) goLive(frames []frame) {
	n.state, n.recovery = wire.Live, recovery{}
	n.checkpoints.reached, n.wal.speak = n.checkpointNumber(), true
	n.witness.reset(n.checkpoints.reached) // it opens with the first batch, once all this is durable
	n.replay(frames)
	n.cfg.Log.Info("live", "checkpoint", n.checkpoints.reached, "open_slots", len(n.slots))
}

func (n *Node) rejoin() {
	r, own := &n.recovery, n.peers[n.self].newest
	if own == nil || own.Incarnation() != n.wal.incarnation {
		return // the announcement is not durable yet
	}
	var answered, reached roster.Set
	var headers [roster.MaxSeats]*cert.Header
	for seat, c := range r.cleared {
		if c != nil && c.header.Roster == n.roster && c.header.Incarnation() == n.peers[seat].incarnation() {
			answered, headers[seat] = answered.With(seat), c.header
			if n.ledgerReady(c.checkpoint) {
				reached = reached.With(seat)
			}
		}
	}
	// The 9 must be able to stand in one quorum: one that has since lost its own memory has forgotten this promise too.
	if cert.Assemble(n.size, reached, &headers) != 0 {
		n.goLive(nil)
	} else if n.now >= r.nextRejoin {
		r.nextRejoin = n.now + rejoinEvery
		for seat := range (n.size.All() &^ answered).Seats() {
			n.send(seat, &wire.Rejoin{Header: own})
		}
	}
}

func (n *Node) hearCleared(seat int, m *wire.Cleared) {
	for _, h := range m.Headers {
		n.hearHeader(h)
	}
	at := slices.IndexFunc(m.Headers, func(h *cert.Header) bool { return h.Seat == seat })
	if n.state != wire.Recovering || m.Incarnation != n.wal.incarnation || at < 0 {
		return
	}
	header := m.Headers[at]
	for other, incarnation := range header.Incarnations {
		// This operator must go on to list what the peer knows, and lists only what it has seen signed.
		if other == n.self && incarnation != m.Incarnation || incarnation > n.peers[other].incarnation() {
			return
		}
	}
	n.recovery.cleared[seat] = &clearance{header, m.Checkpoint.Number}
	n.hearCheckpoint(m.Checkpoint)
}

func (n *Node) hearRejoin(h *cert.Header) {
	n.hearHeader(h)
	if p := &n.peers[h.Seat]; n.live() && p.incarnation() == h.Incarnation() && !n.cfg.Verifier.Retired(h) {
		if p.rejoining = true; p.barrier.incarnation != h.Incarnation() || p.barrier.frame == 0 {
			// Entries that are waiting now go out under the new header, unless there are more than a batch holds.
			p.barrier, n.wal.speak = barrier{h.Incarnation(), n.wal.next.Number}, true
		}
	}
}

func (n *Node) clearPeers() {
	for seat := range int(n.size) {
		if p := &n.peers[seat]; p.rejoining && n.wal.durable >= p.barrier.frame && n.floor() >= p.barrier.frame {
			p.rejoining = false
			n.send(seat, &wire.Cleared{Incarnation: p.barrier.incarnation, Checkpoint: n.cfg.Ledger.Checkpoint(), Headers: n.headers()})
		}
	}
}
