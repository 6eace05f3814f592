package slots

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// placesEach is how many records a seat may bring to one slot. An honest one brings the one that it votes for first, and in a
// race a few that it has come to stand for.
const placesEach = 4

type offerState uint8

const (
	unchecked offerState = iota
	checking
	valid
	invalid
)

// An offer is a record that contends for a slot.
type offer struct {
	state  offerState
	digest record.Digest
	record *record.Record
	slot   *slot

	backers  roster.Set // those that have bundled it, handed it over or named it, and so say that it is valid
	namers   roster.Set // those that have named it in an entry
	wanted   roster.Set // the lanes in which it is to be checked
	queued   roster.Set // and those in whose queues it is
	ripening lanes.Ripening

	spellings []spelling
	inline    [1]spelling
	storedIn  uint64 // a frame of the log, or 0
}

// A spelling is a place in a bundle at which a record is, and so by which runs can name it.
type spelling struct {
	bundle *bundle
	index  int
	seat   int // that signed the bundle
}

func (at spelling) spot() *spot { return &at.bundle.spots[at.index] }

func (s *slot) find(digest record.Digest) *offer {
	for _, o := range s.offers {
		if o.digest == digest {
			return o
		}
	}
	return nil
}

// offer returns the slot's offer of a record, which it adds if the seat that brings it has a place left, or else nil.
func (s *slot) offer(r *record.Record, seat int) *offer {
	if o := s.find(r.Digest()); o != nil || s.winner != nil {
		return o
	}
	// No liar can make five name a record, so those need no place.
	if s.places[seat] < placesEach {
		s.places[seat]++
	} else if s.Backers(r.Digest()).Len() < s.table.Size.OneHonest() {
		return nil
	}
	return s.admit(r)
}

// admit is offer for a record that needs no place, since this operator has chosen it itself.
func (s *slot) admit(r *record.Record) *offer {
	if o := s.find(r.Digest()); o != nil {
		return o
	}
	s.rouse()
	o := &offer{digest: r.Digest(), record: r, slot: s, namers: s.Backers(r.Digest())}
	o.ripening = s.table.Ripeness.Of(s.table.Now, s.openedAt, s.table.Rules(), r)
	o.spellings = o.inline[:0]
	s.offers = append(s.offers, o)
	return o
}

// spell adds a spelling, unless the seat has given one before. This operator then repeats what it has said about the record, in
// runs on the new bundle: the one that it used before may be a liar's, which the others were never sent.
func (o *offer) spell(new spelling) {
	self := o.slot.table.Self
	o.spellings = slices.DeleteFunc(o.spellings, func(old spelling) bool {
		return old.bundle.released || old.seat == self && new.seat == self
	})
	if slices.ContainsFunc(o.spellings, func(old spelling) bool { return old.seat == new.seat || old.bundle == new.bundle }) {
		return
	}
	o.spellings = append(o.spellings, new)
	if !o.slot.Active() {
		return
	}
	for _, e := range o.slot.Said() {
		if e.Digest == o.digest {
			o.slot.sayIn(new, e)
		}
	}
}

// pursue sets about validating an offer, in a lane's turn. A record that is in several queues is checked by the first to reach it.
func (t *Table) pursue(o *offer, lane int) {
	if o.state == valid || o.slot.winner != nil {
		return
	}
	o.wanted = o.wanted.With(lane)
	if t.advance(o) {
		t.step(o.slot)
	}
}

// advance queues an offer to be checked once that can be done, and reports whether it has become valid without.
func (t *Table) advance(o *offer) (approved bool) {
	s := o.slot
	if o.ripening.Junior && t.holdBack(o) {
		return false
	}
	// One of five is honest. A change to a name is never taken on trust, so that not even five liars can forge one.
	if s.ID.Version == 1 && o.namers.Len() >= t.Size.OneHonest() {
		t.approve(o)
		return true
	}
	if o.state != unchecked || o.wanted&^o.queued == 0 {
		return false
	}
	if t.park(o) {
		return false
	}
	for lane := range (o.wanted &^ o.queued).Seats() {
		t.checks.push(t.Now, turn{lane, lanes.ClassOf(o.record)}, o)
	}
	o.queued = o.wanted
	return false
}

// parking is why some of a slot's offers cannot be checked yet.
type parking struct {
	early       bool          // the version before is not known to be decided
	outranked   bool          // a junior claim is ripe, but has come too late
	unripeUntil time.Duration // when the next claim ripens; 0 if none is waiting to
}

// park reports whether an offer must wait, and notes for what.
func (t *Table) park(o *offer) bool {
	s := o.slot
	switch {
	case t.Now < o.ripening.At:
		t.awaitRipeness(s, o.ripening.At)
		return true
	case !s.early:
		_, known := t.predecessor(s.ID)
		s.early = !known
	}
	return s.early
}

// awaitRipeness has a slot's offers taken up again at some time.
func (t *Table) awaitRipeness(s *slot, at time.Duration) {
	s.unripeUntil = min(cmp.Or(s.unripeUntil, world.Never), at)
	t.wakeBy(s, s.unripeUntil)
}

// reviewParking takes a slot's offers up again if what they wait for has come. For the version before, see unpark.
func (t *Table) reviewParking(s *slot) {
	if s.unripeUntil != 0 && t.Now >= s.unripeUntil || s.outranked && t.yields(s) {
		t.unpark(s)
	}
	if s.outranked && !t.behind {
		s.Concede() // an honest operator that has moved on may hold the junior claim as its second record
	}
}

// unpark takes a slot's offers up again. It is called when the version before may have been decided.
func (t *Table) unpark(s *slot) {
	s.parking = parking{}
	for _, o := range s.offers {
		if o.state != valid {
			t.advance(o)
		}
	}
}

// approve makes an offer valid. It stays so.
func (t *Table) approve(o *offer) {
	o.state = valid
	o.slot.Hold(o.digest)
}

// predecessor finds the record that a slot's must follow. It is nil for a claim, and also if it must be read from the ledger.
func (t *Table) predecessor(id record.Slot) (prev *record.Record, known bool) {
	id.Version--
	if id.Version == 0 {
		return nil, true
	}
	if id.Name == world.RosterName {
		if r := t.Verifier.RosterAt(id.Version); r != nil {
			return r.Record, true
		}
		return nil, false
	}
	if winner := t.Winner(id); winner != nil {
		return winner, true
	}
	return nil, t.Settled(id)
}

// A Standing is how far this operator has come in the slot of a client's record.
type Standing struct {
	Early     bool           // the version before is not known to be decided
	Brought   bool           // a peer's bundle has brought the record, checked or not
	Vote      *record.Record // the record that this operator stands for, or nil
	Bundled   bool           // this seat has bundled that
	Contested bool           // it holds two valid records
}

// Standing returns how far this operator has come in a record's slot, which must not be decided.
func (t *Table) Standing(r *record.Record) (standing Standing) {
	_, known := t.predecessor(r.Slot())
	standing.Early = !known
	s := t.slots.Get(r.Slot())
	if s == nil {
		return standing
	}
	if o := s.find(r.Digest()); o != nil {
		standing.Brought = len(o.spellings) > 0
	}
	if o := s.find(s.Standing()); o != nil {
		standing.Vote = o.record
		standing.Bundled = slices.ContainsFunc(o.spellings, func(at spelling) bool { return at.bundle.signers.Has(t.Self) })
	}
	standing.Contested = s.Contested()
	return standing
}
