package sim

import (
	"cmp"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// This file checks each honest operator against the rules on which safety rests. To break one, say by forgetting a vote
// in a restart, seldom does visible harm, since that takes a precise attack at that very moment. So the referee does
// not wait for the harm.

// A word is what one operator has signed in one epoch, as far as the rules need to look back on it.
type word struct {
	entries []cert.Entry
	sent    []*wire.Report

	view      uint64
	prepared  *wire.Block // its last
	committed cert.Entry  // its highest

	reports uint64     // the number of its next
	lives   wire.Lives // in its last
	done    bool
	marks   map[record.Digest][]*mark // by the record that they follow
}

type mark struct {
	digest          record.Digest
	first, fastPath bool
	goodAt          uint64 // the operator's checkpoint when it last marked the update good
}

func (m *machine) wordIn(epoch uint64) *word {
	if m.words[epoch] == nil {
		m.words[epoch] = &word{marks: map[record.Digest][]*mark{}}
	}
	return m.words[epoch]
}

// judgeEntry checks an entry that is sent for the first time. One that was durable before a crash may be sent after
// later ones, so it is judged only on what does not depend on the order.
func (r *referee) judgeEntry(m *machine, h *cert.Header, e cert.Entry) {
	said, inOrder := m.wordIn(h.Epoch), h == m.last
	if said.entries = append(said.entries, e); e.Kind == cert.KindPrepare || e.Kind == cert.KindCommit || e.Kind == cert.KindLeave {
		if inOrder && e.Round < said.view {
			r.violate("%v says a %v in view %d, which it has left", m, e.Kind, e.Round)
		}
		said.view = max(said.view, e.Round)
	}
	r.judgeLife(m, h, e)
	switch {
	case e.Kind == cert.KindCommit && outranks(e, said.committed):
		said.committed = e
	case e.Kind == cert.KindPrepare && inOrder:
		r.judgePrepare(m, said, r.blocks[e.Digest])
	case e.Kind == cert.KindFastPath && inOrder:
		r.judgeFastPath(m, said, r.records[e.Digest].Record)
	}
}

// judgeLife checks that an operator signs nothing about a block whose chain has a later life of its seat.
func (r *referee) judgeLife(m *machine, h *cert.Header, e cert.Entry) {
	var b *wire.Block
	switch e.Kind {
	case cert.KindPrepare, cert.KindCommit:
		b = r.blocks[e.Digest]
	case cert.KindWinners:
		b = r.blocks[r.decided[place{m.shard, h.Epoch, e.Number}]]
	}
	if b != nil && cert.LifeOf(b.Next[m.seat]) > h.Life() {
		r.violate("%v says a %v for block %d, which has outlived it", m, e.Kind, e.Number)
	}
}

func outranks(a, b cert.Entry) bool {
	return cmp.Or(cmp.Compare(a.Round, b.Round), cmp.Compare(a.Number, b.Number)) > 0
}

// judgePrepare checks that an operator prepares only one chain in each view, and that a later view builds on all that
// an earlier one may have decided.
func (r *referee) judgePrepare(m *machine, said *word, b *wire.Block) {
	last := said.prepared
	if said.prepared = b; b == nil { // It leads, and its block comes after this vote.
		return
	}
	onDecided := r.decided[place{m.shard, b.Epoch, b.Height - 1}] == b.Parent
	if last != nil && last.View == b.View && (b.Height <= last.Height || b.Height == last.Height+1 && b.Parent != last.Digest() && !onDecided) {
		r.violate("%v prepares two chains in view %d", m, b.View)
	}
	for _, other := range []struct {
		height uint64
		digest record.Digest
	}{{b.Height, b.Digest()}, {b.Height - 1, b.Parent}} {
		at := place{m.shard, b.Epoch, other.height}
		if decided := r.decided[at]; !decided.IsZero() && decided != other.digest && r.decidedIn[at] < b.View {
			r.violate("%v prepares a block in view %d that leaves out one which was decided before", m, b.View)
		}
	}
}

// judgeLeave checks that an operator's Leave tells the next leader of all that it has voted to commit.
func (r *referee) judgeLeave(m *machine, leave *wire.Leave) {
	if leave.Member.Header.Seat != m.seat { // It passes on a peer's, which is judged as that peer sends it.
		return
	}
	if committed := m.wordIn(leave.Member.Header.Epoch).committed; committed.Round < leave.View && outranks(committed, leave.Locked()) {
		r.violate("%v leaves for view %d without its lock", m, leave.View)
	}
	if leave.Member.Header.Life() > 0 && leave.Lock == nil { // Its life has been accepted in some block.
		r.violate("%v has rejoined, and leaves for view %d with no lock", m, leave.View)
	}
}

func (w *word) mark(r *record.Record) (own *mark, rivals []*mark) {
	for _, m := range w.marks[r.Prev] {
		if m.digest == r.Digest() {
			own = m
		} else {
			rivals = append(rivals, m)
		}
	}
	if own == nil {
		own = &mark{digest: r.Digest()}
		w.marks[r.Prev] = append(w.marks[r.Prev], own)
	}
	return own, rivals
}

// judgeFastPath checks an operator's fast-path endorsement against its marks. It may forget that it has marked a rival
// good, but not before it has passed a checkpoint.
func (r *referee) judgeFastPath(m *machine, said *word, update *record.Record) {
	if said.done {
		r.violate("%v endorses an update on the fast path after it has reported that it is done", m)
	}
	own, rivals := said.mark(update)
	own.fastPath = true
	for _, rival := range rivals {
		if rival.goodAt == m.checkpoint {
			r.violate("%v endorses on the fast path a rival of an update that it has just marked good", m)
		}
	}
}

// judgeReport checks one of an operator's own reports, as it is sent.
func (r *referee) judgeReport(m *machine, report *wire.Report) {
	said := m.wordIn(report.Member.Header.Epoch)
	if report.Number < said.reports || cert.BeginsLife(report.Number) { // A birth can be signed again at any time.
		return
	}
	fresh := report.Member.Header == m.last
	if said.lives.Raise(&report.Lives); said.lives != report.Lives {
		r.violate("%v has forgotten that a life has ended", m)
	}
	said.sent, said.reports, said.done = append(said.sent, report), report.Number+1, said.done || report.Done && fresh
	for _, receipt := range report.Receipts {
		b := r.bundles[receipt.Bundle]
		for i := 0; b != nil && i < len(b.Updates); i++ {
			if receipt.Good.Has(i) {
				r.judgeMark(m, said, b.Updates[i], receipt.First.Has(i))
			}
		}
	}
}

func (r *referee) judgeMark(m *machine, said *word, update *record.Record, first bool) {
	if k := r.records[update.Digest()]; k == nil || !k.valid || r.isClaim(update) || update.Slot().Name.Shard(r.shards) != m.shard {
		r.violate("%v marks good what is no valid update of its shard", m)
	}
	own, rivals := said.mark(update)
	own.goodAt, own.first = m.checkpoint, own.first || first
	for _, rival := range rivals {
		if rival.fastPath || rival.first && first {
			r.violate("%v marks an update after it has endorsed a rival on the fast path, or marks both first", m)
		}
	}
	if first && (update.Owner.IsNobody() || update.Name == record.RosterName) {
		r.violate("%v marks first a release or a change of roster", m)
	}
}
