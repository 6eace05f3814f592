package membership

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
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
// A seat's new holder joins in the same way, unless it is handed the last one's directory: see canHandOver.

const (
	// startGrace is how long a start waits for the rest, once enough peers have answered.
	startGrace  = time.Second
	rejoinEvery = 500 * time.Millisecond
	// explainEvery is how often both sides of a recovery that drags on say what it waits for.
	explainEvery = 10 * time.Second
)

type recovery struct {
	lost   bool
	frames []signer.Frame // the log as it was found, until it is replayed or discarded

	checkpoint uint64 // the ledger must have reached it before that

	answered roster.Set // peers with their memory, whose pulse has come
	enoughAt time.Duration
	// seen is the highest incarnation of this operator's that the peers have shown.
	seen uint64

	nextRejoin time.Duration
	explained  time.Duration // when the recovery began, or was last explained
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
	explained   time.Duration
}

// hearOwnHeader takes a header that was signed with this operator's key.
func (m *Membership) hearOwnHeader(h *cert.Header) {
	own := m.peers[m.self].newest
	inherited := own != nil && m.cfg.Verifier.Key(own) != m.cfg.Key // then this key has signed nothing, as far as the log knows
	if own != nil && !inherited && (h.Compare(own) < 0 && !m.logContradicts(h) || h.Signature == own.Signature) {
		return
	}
	r := &m.recovery
	r.seen = max(r.seen, h.Incarnation())
	knownLost := m.state == wire.Starting && r.lost || m.state == wire.Recovering && h.Incarnation() < m.signer.Incarnation()
	if knownLost || m.state == wire.Retired {
		return
	}
	m.cfg.Log.Warn("the peers hold a batch of this operator's that its disk does not", "incarnation", h.Incarnation(), "number", h.Number)
	m.loseMemory()
}

// logContradicts reports whether the log, as it was found, has another batch under the number of one of this operator's. The
// disk is then from a past that an earlier rollback undid, however far it goes.
func (m *Membership) logContradicts(h *cert.Header) bool {
	return slices.ContainsFunc(m.recovery.frames, func(f signer.Frame) bool {
		return f.Batch != nil && h.Number > 0 && f.Batch.Header.Compare(h) == 0 && f.Batch.Header.Signature != h.Signature
	})
}

// loseMemory drops all that the operator thinks it has said, since that is only a part.
func (m *Membership) loseMemory() {
	m.signer.Forget()
	m.host.ForgetSlots()
	m.state, m.recovery = wire.Starting, recovery{lost: true, seen: m.recovery.seen}
}

// Lost reports whether the operator knows that it has forgotten something, and has not finished recovering.
func (m *Membership) Lost() bool { return m.recovery.lost }

// Replayed reports whether the frames found at the start are done with.
func (m *Membership) Replayed() bool { return m.recovery.frames == nil }

// Recoveries counts the times that the operator has begun to recover from lost memory.
func (m *Membership) Recoveries() uint64 { return m.recoveries }

func (m *Membership) start(now time.Duration) {
	r := &m.recovery
	if r.answered.Len() < m.size.Quorum()-1 {
		return
	}
	if r.enoughAt == 0 {
		r.enoughAt = now
	}
	if r.answered.Len() < int(m.size)-1 && now < r.enoughAt+startGrace {
		return
	}
	if !r.lost {
		if m.host.LedgerReady(r.checkpoint) {
			m.goLive(r.frames)
		}
		return
	}
	if m.signer.Writing() {
		return // a batch of the old incarnation
	}
	m.signer.Reincarnate(max(m.signer.Incarnation()+1, r.seen+1, m.cfg.Epoch))
	m.state, r.frames, r.explained = wire.Recovering, nil, now
	m.recoveries++
	m.cfg.Log.Info("recovering from lost memory", "incarnation", m.signer.Incarnation())
}

func (m *Membership) goLive(frames []signer.Frame) {
	m.state, m.recovery, m.unsettled = wire.Live, recovery{}, 0
	m.signer.Begin(m.checkpointNumber())
	m.host.Resume(frames)
}

func (m *Membership) rejoin(now time.Duration) {
	r, own := &m.recovery, m.peers[m.self].newest
	if own == nil || own.Incarnation() != m.signer.Incarnation() {
		return // the announcement is not durable yet
	}
	var answered, reached roster.Set
	var headers [roster.MaxSeats]*cert.Header
	for seat, c := range r.cleared {
		if c != nil && c.header.Roster == m.roster && c.header.Incarnation() == m.peers[seat].incarnation() {
			answered, headers[seat] = answered.With(seat), c.header
			if m.host.LedgerReady(c.checkpoint) {
				reached = reached.With(seat)
			}
		}
	}
	// The 9 must be able to stand in one quorum: one that has since lost its own memory has forgotten this promise too.
	if cert.Assemble(m.size, reached, &headers) != 0 {
		m.goLive(nil)
		return
	}
	if now >= r.explained+explainEvery {
		r.explained = now
		m.cfg.Log.Warn("still recovering; a quorum of the others must clear this operator, at checkpoints that it has reached",
			"cleared_by", slices.Collect(answered.Seats()), "reached", reached.Len(), "needed", m.size.Quorum())
	}
	if now >= r.nextRejoin {
		r.nextRejoin = now + rejoinEvery
		for seat := range (m.size.All() &^ answered).Seats() {
			m.host.Send(seat, &wire.Rejoin{Header: own})
		}
	}
}

// HearCleared takes a peer's reply to Rejoin.
func (m *Membership) HearCleared(seat int, reply *wire.Cleared) {
	for _, h := range reply.Headers {
		m.HearHeader(h)
	}
	at := slices.IndexFunc(reply.Headers, func(h *cert.Header) bool { return h.Seat == seat })
	if m.state != wire.Recovering || reply.Incarnation != m.signer.Incarnation() || at < 0 {
		return
	}
	header := reply.Headers[at]
	for other, incarnation := range header.Incarnations {
		// This operator must go on to list what the peer knows, and lists only what it has seen signed.
		if other == m.self && incarnation != reply.Incarnation || incarnation > m.peers[other].incarnation() {
			return
		}
	}
	m.recovery.cleared[seat] = &clearance{header, reply.Checkpoint.Number}
}

// HearRejoin takes a peer's request to be cleared.
func (m *Membership) HearRejoin(h *cert.Header) {
	m.HearHeader(h)
	if p := &m.peers[h.Seat]; m.state == wire.Live && p.incarnation() == h.Incarnation() && !m.cfg.Verifier.Retired(h) {
		p.rejoining = true
		if p.barrier.incarnation != h.Incarnation() || p.barrier.frame == 0 {
			// Entries that are waiting now go out under the new header, unless there are more than a batch holds.
			p.barrier = barrier{incarnation: h.Incarnation(), frame: m.signer.NextFrame()}
			m.signer.Speak()
		}
	}
}

func (m *Membership) clearPeers(now time.Duration) {
	for seat := range int(m.size) {
		switch p := &m.peers[seat]; {
		case !p.rejoining:
		case m.signer.Durable() >= p.barrier.frame && m.host.Floor() >= p.barrier.frame:
			p.rejoining = false
			m.host.Send(seat, &wire.Cleared{Incarnation: p.barrier.incarnation, Checkpoint: m.host.Checkpoint(), Headers: m.Headers()})
		case p.barrier.explained == 0:
			p.barrier.explained = now
		case now >= p.barrier.explained+explainEvery:
			p.barrier.explained = now
			m.cfg.Log.Warn("cannot clear a recovering peer yet; a slot in which this operator spoke before it asked is in no checkpoint", "seat", seat)
		}
	}
}
