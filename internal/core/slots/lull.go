package slots

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/roster"
)

// Nearly every slot has one record, in one bundle, and can be moved by nothing but its ninth vote and its ninth endorsement. Yet each
// entry that it hears costs a wait for memory. So such a slot is lulled: its entries are only counted, in the bundle, and it hears them
// all at once when the ninth comes. Anything else that concerns the slot rouses it first, so a lull changes nothing that it does.

// maxSetAside bounds the runs that one bundle keeps for its lulled slots. The honest make one or two of each kind.
const maxSetAside = 64

// A lull is who has been counted for a lulled slot in round 0, by kind of entry.
type lull struct {
	on      bool
	proven  bool // so that no further vote can move the slot
	counted [cert.Endorsement + 1]roster.Set
	unheard [cert.Endorsement + 1]roster.Set // those of them whose runs are set aside
}

// An asideRun is a run that some lulled slots have yet to hear.
type asideRun struct {
	*cert.Run
	voter int
	from  *agree.Source
}

// setAside counts a run for the bundle's lulled slots, and returns the entries that must be heard now.
func (t *Table) setAside(b *bundle, run asideRun) (urgent cert.Selection) {
	canWait := run.Round == 0 && run.Kind <= cert.Endorsement && len(b.aside) < maxSetAside
	waits := false
	for i := range run.Selected.All() {
		switch at := &b.spots[i]; {
		case at.slot == nil || at.decided:
		case canWait && at.lull.takes(t.Size, run.Kind, run.voter):
			at.lull.counted[run.Kind] = at.lull.counted[run.Kind].With(run.voter)
			at.lull.unheard[run.Kind] = at.lull.unheard[run.Kind].With(run.voter)
			waits = true
		default:
			urgent.Add(i)
		}
	}
	if waits {
		b.aside = append(b.aside, run)
	}
	return urgent
}

// takes reports whether an entry would change nothing but a count. An operator's second entry may be evidence against it.
func (l *lull) takes(size roster.Size, kind cert.Kind, voter int) bool {
	counted := l.counted[kind]
	return l.on && !counted.Has(voter) && (counted.Len()+1 < size.Quorum() || kind == cert.Vote && l.proven)
}

// lullIfQuiet lulls a slot that has only to wait for a quorum.
func (s *slot) lullIfQuiet() {
	if len(s.offers) != 1 || s.Contested() || !s.Quiet() {
		return
	}
	o := s.offers[0]
	if o.state != valid || len(o.spellings) != 1 || o.spellings[0].bundle.released {
		return
	}
	s.lulled = o.spellings[0]
	s.lulled.spot().lull = lull{on: true, proven: s.Locked(), counted: [...]roster.Set{s.Voters(), s.Endorsers()}}
}

// rouse has a slot hear all that was set aside for it, and ends its lull if it is in one.
func (s *slot) rouse() {
	b, index := s.lulled.bundle, s.lulled.index
	s.lulled = spelling{}
	if b == nil || b.released {
		return
	}
	at := &b.spots[index]
	unheard := at.lull.unheard
	at.lull = lull{}
	e := cert.Entry{Slot: s.ID, Digest: at.offer.digest}
	for _, run := range b.aside {
		if unheard[run.Kind].Has(run.voter) && run.Selected.Has(index) {
			unheard[run.Kind], e.Kind = unheard[run.Kind].Without(run.voter), run.Kind
			s.Hear(&e, run.from, index) // it is that operator's first, so it clashes with nothing
		}
	}
}

// voters returns those that have voted in round 0, whether or not the slot has heard that yet.
func (s *slot) voters() roster.Set {
	if b := s.lulled.bundle; b != nil && !b.released {
		return s.lulled.spot().lull.counted[cert.Vote]
	}
	return s.Voters()
}
