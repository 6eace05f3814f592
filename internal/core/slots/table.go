// Package slots holds every slot of a name that is not yet in the ledger, and gives package agree what it needs to decide
// each: valid records, the other operators' entries, and a voice.
//
// A slot is opened only by a bundle, which its signer pays for, or by a certificate. So whatever a peer makes this package
// hold or do is bounded by that peer's lane, and a client can make it hold nothing at all.
//
//   - bundles.go takes bundles in, and fetches those that runs name; intake.go has them wait their turn;
//   - offers.go, juniors.go and checks.go find out which records are valid;
//   - hear.go and lull.go count entries, and speak.go says this operator's;
//   - repair.go gets what is missing;
//   - restart.go replays the log, and invariants.go recounts everything for the simulator.
package slots

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/core/hashed"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/membership"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Grace is how long a round of a contested slot lasts after its ninth vote, unless the operator lags. Rounds that are too short for
// the slowest honest operator decide nothing, and add to its load.
const Grace = 200 * time.Millisecond

// A Desk is the side of the operator that faces its clients, and that decides what its own bundles carry.
type Desk interface {
	// Announce tells whoever waits for a slot that it is decided.
	Announce(record.Slot, Decision)
	// Expect tells of records that a peer's bundle has brought, but whose slots will not be opened just yet.
	Expect([]*record.Record)
	// Adopt asks for a record to be bundled by this seat, as if the seat whose lane brought it were a client.
	Adopt(r *record.Record, lane int)
	// Congested reports whether the peers are behind with this seat's bundles.
	Congested() bool
	// Lateness returns by how much they are.
	Lateness() time.Duration
}

// A Decision is how a slot has ended.
type Decision interface {
	// Certified puts the winner's certificate together, which takes some work. It is safe for concurrent use.
	Certified() *cert.Certified
}

// Parts are the rest of the operator, as far as a Table uses it.
type Parts struct {
	*world.World
	Signer   *signer.Signer
	Members  *membership.Membership
	Lanes    *[roster.MaxSeats]lanes.Lane
	Ripeness *lanes.Ripeness
	Desk     Desk
}

// Counters only grow.
type Counters struct {
	Decided [3]uint64              // in round 0, in a later round without a coordinator, and in one with
	Bundles [lanes.Verdicts]uint64 // of peers
	Records uint64                 // in the bundles taken, this seat's own included
	Checked uint64                 // records whose signatures were verified
	Fetches [Errands]uint64        // requests sent
	Stalls  uint64                 // times that a slot had to be said again
}

// A Table is one operator's open slots.
type Table struct {
	Parts
	view     agree.View
	counters Counters

	slots     hashed.Map[record.Slot, *slot]
	all       []*slot // the same, oldest first: maps have no order that a simulation could replay
	undecided []*slot // those of them that were undecided at the last review, and all that were opened since
	unlisted  int     // the slots that are decided, and wait for a checkpoint
	timers    world.Timers[*slot]
	waits     [Waits]int

	intake  intake
	bundles bundles
	checks  checks

	sweeps       uint64
	sweptAt      time.Duration
	unswept      int // the slots that are gone, and stay in all until the next sweep
	quorateSince time.Duration
	behind       bool // many slots are overdue
}

// A slot stays in memory from when a bundle first brings a record of it until it is in the ledger.
type slot struct {
	// These few are read for every entry heard, so they are kept together.
	winner *offer // set once the slot is decided and its body is valid
	gone   bool
	parking
	lulled spelling // where its entries are counted, while it is lulled
	agree.Slot
	table *Table

	offers  []*offer // in order of arrival
	inline  [1]*offer
	places  [roster.MaxSeats]uint8 // how many of the offers each seat has brought
	holders roster.Set             // those that have mentioned a bundle of its claims
	yieldIn uint32                 // the round from which it takes any junior claim; 0 until an honest operator has stood for one

	lane     int // whose bundle opened it
	openedAt time.Duration
	since    uint64 // the first frame of the log that it needs; 0 for none
	seen     uint64 // the last sweep that found a bundle which holds it

	wake time.Duration // of its earliest timer
	repairs
}

// Key implements hashed.Keyed.
func (s *slot) Key() record.Slot { return s.ID }

// New returns an empty Table.
func New(parts Parts) *Table {
	t := &Table{Parts: parts, view: agree.View{Size: parts.Size, Self: parts.Self, Grace: Grace}}
	t.Forget()
	return t
}

// Forget drops every slot and bundle.
func (t *Table) Forget() {
	for _, s := range t.all {
		s.gone = true
	}
	for _, b := range t.bundles.all {
		t.release(b)
	}
	t.slots, t.all, t.undecided, t.unlisted, t.unswept = hashed.Map[record.Slot, *slot]{}, nil, nil, 0, 0
	for seat := range int(t.Size) {
		t.clearIntake(seat)
	}
	t.bundles, t.intake = newBundles(), intake{signers: map[record.Digest]roster.Set{}}
}

// Counters returns what the Table has done.
func (t *Table) Counters() Counters { return t.counters }

// Len counts the slots in memory.
func (t *Table) Len() int { return t.slots.Len() }

// Unlisted counts the slots that are decided, and wait for a checkpoint.
func (t *Table) Unlisted() int { return t.unlisted }

// Watch tells the slots whom not to wait for.
func (t *Table) Watch(convicted, absent roster.Set) {
	t.view.Convicted, t.view.Absent = convicted, absent
}

// open finds a slot, or opens it for a lane. It returns nil if the slot is settled.
func (t *Table) open(id record.Slot, lane int) *slot {
	if s := t.slots.Get(id); s != nil {
		return s
	}
	if t.Settled(id) {
		return nil
	}
	s := &slot{table: t, lane: lane, openedAt: t.Now, wake: world.Never, repairs: repairs{lastAt: t.Now}}
	s.Init(id, &t.view, false)
	s.offers = s.inline[:0]
	t.slots.Add(s)
	t.all, t.undecided = append(t.all, s), append(t.undecided, s)
	return s
}

// engaged reports whether the slot must be seen through. Any other is a rumour, and lasts as long as the bundles that tell of it.
func (s *slot) engaged() bool { return s.Active() || s.Decided() != nil || s.since != 0 }

// Tick does what is due, and returns when it must be called again if nothing else happens.
func (t *Table) Tick() (wake time.Duration) {
	t.timers.Run(t.Now, func(at time.Duration, s *slot) {
		if at == s.wake {
			s.wake = world.Never
			t.step(s)
		}
	})
	t.bundles.timers.Run(t.Now, func(_ time.Duration, m *missing) { t.fetchBundle(m) })
	wake = t.serveIntake()
	return min(wake, t.dispatchChecks(), t.timers.Next(), t.bundles.timers.Next())
}

// wakeBy sees to it that a slot is stepped by then.
func (t *Table) wakeBy(s *slot, at time.Duration) {
	at = max(at, t.Now+1)
	if at < s.wake {
		s.wake = at
		t.timers.Set(at, s)
	}
}

// step lets a slot act on all that it has heard.
func (t *Table) step(s *slot) {
	if s.gone || s.winner != nil {
		return
	}
	s.rouse()
	t.reviewParking(s)
	wake := s.Step(s, t.Now)
	s.idle = wake == agree.Never
	if decided := s.Decided(); decided != nil && s.Holds(decided.Digest) {
		t.decide(s, s.find(decided.Digest))
		return
	}
	if s.outranked && t.yields(s) { // it has just entered the round for that
		wake = t.Now
	}
	t.wakeBy(s, min(wake, cmp.Or(s.unripeUntil, world.Never), t.fetchBodies(s), t.askOutcome(s)))
	s.lullIfQuiet()
}

// resume steps a slot whose predecessor may have been decided.
func (t *Table) resume(s *slot) {
	if s.early {
		t.unpark(s)
	}
	t.step(s)
}

// decide acts on a certificate whose body is valid.
func (t *Table) decide(s *slot, winner *offer) {
	s.winner, s.fetches = winner, nil
	s.offers = append(s.inline[:0], winner)
	for _, at := range winner.spellings {
		if !at.bundle.released {
			at.spot().decided = true
		}
	}
	t.unlisted++
	t.counters.Decided[min(1, s.Decided().Round)+min(1, s.Decided().Round/agree.FirstCoordinated)]++
	s.keep(winner) // so that a vote for a checkpoint that lists the record means that it is stored
	if s.ID.Name == world.RosterName {
		if err := t.Verifier.Follow(s.Certified()); err != nil {
			t.Log.Warn("cannot follow the roster yet", "err", err)
		}
	}
	t.Desk.Announce(s.ID, s)
	if next := t.slots.Get(record.Slot{Name: s.ID.Name, Version: s.ID.Version + 1}); next != nil {
		t.resume(next)
	}
}

// Certified implements Decision.
func (s *slot) Certified() *cert.Certified {
	return &cert.Certified{Record: s.winner.record, Certificate: s.Certificate()}
}

// Outcome returns the certified record of a slot that is decided and not yet forgotten, or nil.
func (t *Table) Outcome(id record.Slot) *cert.Certified {
	if s := t.slots.Get(id); s != nil && s.winner != nil {
		return s.Certified()
	}
	return nil
}

// Winner is Outcome without the certificate, which takes some work to put together.
func (t *Table) Winner(id record.Slot) *record.Record {
	if s := t.slots.Get(id); s != nil && s.winner != nil {
		return s.winner.record
	}
	return nil
}

// Winners returns the records of the oldest decided slots.
func (t *Table) Winners(limit int) []*record.Record {
	records := make([]*record.Record, 0, min(t.unlisted, limit))
	for _, s := range t.all {
		if s.winner != nil && !s.gone && len(records) < limit {
			records = append(records, s.winner.record)
		}
	}
	return records
}

// Floor returns the first frame of the log that holds something of a slot in the Table.
func (t *Table) Floor() uint64 {
	floor := t.Signer.NextFrame()
	for _, s := range t.all {
		if s.since != 0 {
			floor = min(floor, s.since)
		}
	}
	return floor
}

// Retire forgets the slots that a checkpoint has listed. Sweep must follow.
func (t *Table) Retire(listed []record.Slot) {
	for some := range slices.Chunk(listed, warmAtOnce) {
		t.warmSlots(some)
		for _, id := range some {
			if s := t.slots.Get(id); s != nil {
				t.drop(s)
			}
		}
	}
}

// RetireSettled forgets every slot that the ledger has, after it has leapt ahead, and returns them.
func (t *Table) RetireSettled() (settled []record.Slot) {
	for _, s := range t.all {
		if t.Settled(s.ID) {
			settled = append(settled, s.ID)
		}
	}
	t.Retire(settled)
	t.Sweep()
	for _, s := range t.all {
		t.resume(s) // the version before may be among them
	}
	return settled
}

func (t *Table) drop(s *slot) {
	if s.winner != nil {
		t.unlisted--
	}
	s.gone = true
	t.unswept++
	t.slots.Remove(s.ID)
}

// Sweep lets go of the bundles that no slot needs, and then of the rumours that no bundle tells of.
func (t *Table) Sweep() {
	t.sweeps++
	t.sweptAt = t.Now
	t.sweepBundles()
	t.all = slices.DeleteFunc(t.all, func(s *slot) bool {
		if !s.gone && s.seen != t.sweeps && !s.engaged() {
			t.drop(s)
		}
		return s.gone
	})
	t.unswept = 0
}
