package order

import (
	"maps"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// An operator that has forgotten its votes returns to the same log, in a new life. It votes only from a checkpoint that is past its birth,
// the first report of that life. Three rules then keep its two lives from counting as a fifth liar, even if the old one still runs:
//
//   - No operator votes for a block whose chain has a later life of its own seat. So all that the old life has prepared or committed
//     is before the birth, or on a fork that the birth has killed.
//   - A leave does not count in an opening whose chain has a later life of its seat. The old life may have left with a low lock.
//   - The new life takes the checkpoint's block for its lock. It has no proof of that, so its leave counts only beside one that has a lock as
//     high. Without this, two operators that had each forgotten the other's birth could open a view below both.

// beginsLaterLife reports whether a report's number is the first of a later life than next is in, so that the log may
// skip to it.
func beginsLaterLife(number, next uint64) bool {
	return cert.BeginsLife(number) && number > next && cert.LifeOf(number) <= cert.LastLife
}

// Outlived reports whether a block's chain shows that this operator's seat has begun a later life than the one that the
// operator is in.
func (l *Log) Outlived(b *wire.Block) bool {
	return cert.LifeOf(b.Next[l.session.Self]) > l.signer.Life()
}

// lockOnRejoining gives an operator that begins a new life a bare lock: the checkpoint's block, with no proof. It does
// so only before the operator has said anything in that life. Later, it could contradict a leave that the operator has
// signed.
func (l *Log) lockOnRejoining() {
	at := cert.Entry{Kind: cert.KindPrepare, Number: l.decided.Height, Round: l.decided.View, Digest: l.decided.Digest}
	if cert.BeginsLife(l.signer.Batches) && (l.lock == nil || outranks(at, l.lock.Entry)) {
		l.lock = &cert.Quorum{Entry: at}
		l.signer.Note().Lock = l.lock
	}
}

// opensAfter reports whether nine of these valid leaves count towards opening a view after parent, which is the block
// with the highest of their locks. The rules are at the top of this file.
func (l *Log) opensAfter(leaves []*wire.Leave, parent Position) bool {
	var left roster.Set
	highest := highestLock(leaves)
	for _, m := range leaves {
		if h := m.Member.Header; h.Life() >= cert.LifeOf(parent.Next[h.Seat]) && !outranks(m.Locked(), highest) {
			left = left.With(h.Seat)
		}
	}
	return left.Len() >= l.session.Size.Quorum()
}

// Accept records each seat's newest life that the executor has accepted. The operator hears no reports of later lives.
// A liar could otherwise show the leader one birth after another, so that it never proposed any, and have it blamed for
// that.
func (l *Log) Accept(lives wire.Lives) {
	before := l.lives
	l.lives = lives
	for seat := range lives {
		if lives[seat] != before[seat] {
			maps.DeleteFunc(l.inboxes[seat].reports, func(number uint64, _ *report) bool {
				return cert.LifeOf(number) > cert.LifeOf(l.inboxes[seat].next) && !l.isNear(seat, cert.LifeOf(number))
			})
		}
	}
}

// isNear reports whether the operator keeps the reports of a life. An operator that votes from its disk may be in the
// life before its newest. A peer whose executor is behind may relay a report of the life before that, and one whose
// executor is ahead a report of the life after the newest.
func (l *Log) isNear(seat int, life cert.Life) bool {
	return life+2 >= l.lives[seat] && life <= l.lives[seat]+1
}

// hasRoomFor reports whether an undecided report's number is near enough to the log's for the operator to keep it. That
// bounds the memory which a liar can fill.
func (l *Log) hasRoomFor(r *wire.Report) bool {
	sess, from, life := l.session, l.undecidedFrom(r.Seat()), cert.LifeOf(r.Number)
	window := uint64((sess.UpdateGrace + 1) * sess.UndecidedReports) // more than an honest seat ever has undecided
	return r.Number < from+window || l.isNear(r.Seat(), life) && r.Number < life.Start()+window
}

// undecidedFrom returns the number of a seat's first undecided report, skipping those of a life that has ended.
func (l *Log) undecidedFrom(seat int) uint64 { return max(l.decided.Next[seat], l.inboxes[seat].start) }

// turnToNewLife starts to hear a seat's newest accepted life, if that life's first report has come.
func (l *Log) turnToNewLife(seat int) {
	in := &l.inboxes[seat]
	for life := l.lives[seat]; life > cert.LifeOf(in.next) && l.isNear(seat, life); life-- {
		if in.reports[life.Start()] != nil {
			in.turnTo(life.Start())
		}
	}
}

// turnTo drops a seat's reports from before the first report of a new life.
func (in *inbox) turnTo(birth uint64) {
	in.start, in.next = birth, birth
	maps.DeleteFunc(in.reports, func(number uint64, _ *report) bool { return number < birth })
}
