package order

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// rivals holds what keeps the leader of a view from stranding a few operators with false blocks.
//
// A block counts only with the leader's signed prepare. Whatever an operator holds and has not prepared gives way to a
// signed block that a peer passes on. Two signed blocks that cannot lie on one chain convict the leader, and whoever
// finds them shows both to all. A conviction that only a few knew of would end no view.
type rivals struct {
	vouched map[uint64]cert.Signed // the leader's signed prepare at each height
	opened  *wire.Passed           // the opening that the operator has prepared
	// toldUntil says when showRival may next send each peer a block. Without a pause, a liar could have every block
	// sent to it by preparing false ones. Once only would not do, since a peer ignores a height that is decided.
	toldUntil [roster.MaxSeats]time.Duration
	convicted bool
}

// isVouched reports whether the leader has signed a block of this view. A lying leader's prepare can name a block of an
// earlier view. That pair does not verify, so a peer would hang up on whoever passed it on.
func (l *Log) isVouched(b *wire.Block) bool {
	return b != nil && b.View == l.number && l.vouched[b.Height].Digest == b.Digest()
}

// noteVouched records the leader's prepare for a height. A second one that differs is evidence against the leader.
func (l *Log) noteVouched(prepare cert.Signed) {
	if first, known := l.vouched[prepare.Number]; !known {
		l.vouched[prepare.Number] = prepare
	} else if first.Contradicts(prepare.Entry) {
		l.session.Accuse(&cert.Evidence{A: first, B: prepare, Entries: true})
	}
}

// showRival checks a peer's prepare against the blocks that the leader has signed here. If they cannot lie on one
// chain, it sends the peer the conflicting block. An honest peer has the leader's signature on its own block too, and
// so can convict the leader.
func (l *Log) showRival(peer int, prepare cert.Entry) {
	sess := l.session
	if sess.Now < l.toldUntil[peer] || prepare.Number <= l.decided.Height {
		return
	}
	rival := l.rivalOf(prepare)
	if l.opened != nil && prepare.Number < l.opened.Block.Height {
		rival = l.opened
	}
	if rival != nil {
		l.toldUntil[peer] = sess.Now + sess.FetchAfter
		sess.Send(world.One(peer), rival)
	}
}

// rivalOf returns another signed block at the height of a prepare, or nil.
func (l *Log) rivalOf(prepare cert.Entry) *wire.Passed {
	if own := l.block(prepare.Number, l.vouched[prepare.Number].Digest); l.isVouched(own) && own.Height == prepare.Number && own.Digest() != prepare.Digest {
		return l.passed(own)
	}
	return nil
}

// expose convicts the leader if a signed block that has been passed on conflicts with one here, or is a second opening
// of the view. Prepares at two heights or in two lives do not count as public evidence, so every operator is sent both
// blocks instead. An honest leader signs no such pair, since nobody rejoins in a view that it leads unless it remembers
// its votes.
func (l *Log) expose(m *wire.Passed) {
	if l.convicted {
		return
	}
	rival := l.rivalOf(m.Signed().Entry)
	if l.opened != nil && l.opened.Block.Digest() != m.Block.Digest() && l.opens(&m.Proposal) {
		rival = l.opened
	}
	if sess := l.session; rival != nil {
		l.convicted = true
		sess.Send(sess.Live, m)
		sess.Send(sess.Live, rival)
	}
}

// makeWayFor clears the height of a signed block that a peer has passed on. A lying leader may have blocked it with a
// prepare that has no block, an unsigned block, or an opening that cannot be prepared.
func (l *Log) makeWayFor(m *wire.Passed) {
	height := m.Block.Height
	if l.noteVouched(*m.Signed()); !l.isVouched(m.Block) && l.rivalOf(m.Signed().Entry) == nil {
		l.vouched[height] = *m.Signed()
	}
	if !l.isVouched(l.offered[height]) {
		delete(l.offered, height)
	}
	if l.tip == nil && l.isVouched(m.Block) && l.opens(&m.Proposal) {
		l.opening = nil
	}
}

// Accused takes verified evidence. If that shows the leader to have prepared two blocks at one height of its view,
// every operator is told, and so all the honest complain.
func (l *Log) Accused(e *cert.Evidence) {
	sess, a := l.session, e.A
	ofThisView := e.Entries && a.Kind == cert.KindPrepare && a.Round == l.number
	byLeader := a.Header.Seat == l.Leader() && sess.Owns(a.Header)
	if ofThisView && byLeader && !l.convicted {
		l.convicted = true
		sess.Send(sess.Live, &wire.Evidence{Cases: []*cert.Evidence{e}})
	}
}
