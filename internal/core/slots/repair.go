package slots

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Links break, and liars leave things out. An operator asks for what it knows to be missing: a bundle, a body or a certificate.
// For everything else there is one cure. A slot that has stalled is said again, and its record is bundled by this seat, whose
// bundles every honest peer takes. That goes through the seat's window and budget, so it cannot add to an overload.

const (
	// fetchAfter lets what is merely on a longer way arrive by itself.
	fetchAfter   = 50 * time.Millisecond
	refetchAfter = 200 * time.Millisecond
	// rivalAfter is longer, since any liar can have a second record asked for in every slot, and most are decided by then.
	rivalAfter = 400 * time.Millisecond
	fetchTries = 4
	maxFetches = roster.MaxSeats

	// outcomeOverdue is how long after five endorsements in a contested slot the certificate is asked for.
	outcomeOverdue = 300 * time.Millisecond

	// A slot has stalled when it has been in one round, with no timer running, for this long. A race is given less, since a
	// liar's private bundle can make honest votes unreadable in each round anew.
	stalledAfter     = 2 * time.Second
	raceStalledAfter = 700 * time.Millisecond
	// A race whose rounds go on for this long has stalled too. Liars that pose as far ahead keep the rounds turning, while
	// an honest operator that is needed may never have been sent a bundle of the slot.
	longRace = 4 * time.Second
	// earlyAfter is when a record whose predecessor is unknown first asks for that.
	earlyAfter = 250 * time.Millisecond
	// The pause before each further repair of a slot doubles, so many times.
	maxDoublings = 2
	// repairsEach is how many of one lane's slots are repaired in one review. After an overload they are all due at once.
	repairsEach = 32
	// While this seat is congested or many slots are overdue, most are only late, and a copy from every operator would make them later.
	// All but a few are then only said again, which takes a bit each. Some must be bundled even so, since a mob can keep it that way.
	adoptionsWhenLate = 2
	// The older a slot, the less likely it is to be only late, and a recovering peer waits for every one. So that number doubles
	// for each agedAfter, until it fills a bundle.
	agedAfter, agedDoublings = 5 * time.Second, 7

	// A slot is lonely if fewer than five have voted in it, or said that they hold it, after this long. The honest do in every slot of an honest lane.
	lonelyAfter = time.Second

	// When so many slots are overdue at once, some honest operator is merely late. Liars would have them all go through rounds that
	// it is too late for, and those would make it later still. So the operator is slow to concede then.
	manyOverdue = 256

	sweepEvery = time.Second
)

// An Errand is a kind of thing that an operator asks its peers for.
type Errand int

const (
	ForBundle Errand = iota
	ForBody
	ForRival // any second record
	ForOutcome
	Errands // how many there are
)

func (e Errand) String() string { return [...]string{"bundle", "body", "rival", "outcome"}[e] }

// repairs is what a slot has asked for, and when.
type repairs struct {
	fetches []fetch
	askAt   time.Duration // when to ask for the certificate; 0 until five have endorsed
	asks    int

	idle     bool          // no timer will move the slot on
	lastAt   time.Duration // of the last repair, or of the opening
	repaired int
}

// A fetch is a body that is missing. The zero digest stands for any second record.
type fetch struct {
	digest record.Digest
	at     time.Duration // when to ask for it next
	tries  int
}

// Need implements agree.Host.
func (s *slot) Need(digest record.Digest) {
	t := s.table
	if o := s.find(digest); o != nil {
		// It is checked in the lane of whoever stands for it, and in this operator's own only on the word of five.
		o.namers |= s.Backers(digest)
		if o.namers.Len() >= t.Size.OneHonest() {
			o.wanted = o.wanted.With(t.Self)
		}
		if t.advance(o) {
			t.wakeBy(s, t.Now)
		}
		return
	}
	if digest.IsZero() && (s.keepsOut() || t.behind) {
		return // it will concede without
	}
	if len(s.fetches) < maxFetches && !slices.ContainsFunc(s.fetches, func(f fetch) bool { return f.digest == digest }) {
		at := t.Now + fetchAfter
		if digest.IsZero() {
			at = t.Now + rivalAfter + 2*t.Desk.Lateness()
		}
		s.fetches = append(s.fetches, fetch{digest: digest, at: at})
	}
}

// fetchBodies asks for the bodies that are due, first two of those who have named each and then all, and returns when to ask again.
func (t *Table) fetchBodies(s *slot) (wake time.Duration) {
	wake = world.Never
	s.fetches = slices.DeleteFunc(s.fetches, func(f fetch) bool {
		arrived := s.find(f.digest) != nil || f.digest.IsZero() && (s.Contested() || s.keepsOut() || t.behind)
		return arrived || f.tries == fetchTries && f.at <= t.Now // if it is still needed, the slot will say so again
	})
	for i := range s.fetches {
		f := &s.fetches[i]
		if f.at <= t.Now {
			holders := s.Backers(f.digest)
			if f.digest.IsZero() {
				holders = s.Ahead()
			}
			if f.tries == 0 || f.digest.IsZero() && f.tries < fetchTries-1 {
				holders = t.Draw(2, holders)
			}
			t.ask(holders, &wire.Want{Slot: s.ID, Digest: f.digest})
			f.at = t.Now + refetchAfter<<f.tries
			f.tries++
		}
		wake = min(wake, f.at)
	}
	return wake
}

// askOutcome asks for the certificate of a contested slot that five have endorsed, and returns when to ask again. Liars can
// complete it for some operators alone, who then take no part in later rounds.
func (t *Table) askOutcome(s *slot) (wake time.Duration) {
	if s.Decided() != nil || s.askAt == 0 && (!s.Contested() || !s.endorsedByFive()) {
		return world.Never
	}
	if s.askAt == 0 {
		s.askAt = t.Now + outcomeOverdue + t.Ripeness.Lag()
	}
	if t.Now >= s.askAt {
		// Never all: each reply is a whole certificate, and liars can make an operator need one in every race.
		count, among := 2, t.Present
		if s.asks == 0 {
			among &= s.Endorsers() &^ t.view.Convicted // only those are likely to have it, but four of them may lie
		} else if s.asks > 1 && t.Desk.Congested() {
			count = 1
		}
		asked := t.Draw(count, among)
		t.ask(asked, &wire.Want{Slot: s.ID, OnlyOutcome: true})
		s.askAt = t.Now + outcomeOverdue<<min(s.asks/2, 2*maxDoublings) + t.Ripeness.Lag()
		s.asks++
	}
	return s.askAt
}

func (s *slot) endorsedByFive() bool { return s.Endorsers().Len() >= s.table.Size.OneHonest() }

func (t *Table) ask(seats roster.Set, m *wire.Want) {
	errand := ForBody
	if m.OnlyOutcome {
		errand = ForOutcome
	} else if m.Digest.IsZero() {
		errand = ForRival
	}
	t.counters.Fetches[errand] += uint64(seats.Without(t.Self).Len())
	t.SendTo(seats, m)
}

// HearWant answers a peer's request about a name.
func (t *Table) HearWant(seat int, w *wire.Want) {
	s := t.slots.Get(w.Slot)
	if s == nil || !t.Lanes[seat].TakeReply(t.Now, 0) {
		return
	}
	d, digests := &wire.Dossier{Slot: s.ID}, []record.Digest{w.Digest}
	switch decided := s.Decided(); {
	case decided != nil && decided.Digest != w.Digest: // one who names the winner lacks only its body
		d.Quorum, digests[0] = s.Certificate(), decided.Digest
	case w.OnlyOutcome:
		return
	case w.Digest.IsZero():
		digests = s.Valid()[:min(2, len(s.Valid()))]
	}
	for _, digest := range digests {
		if o := s.find(digest); o != nil && o.state == valid {
			d.Records = append(d.Records, o.record)
		}
	}
	if d.Size() > 0 && t.Lanes[seat].TakeReply(t.Now, d.Size()) {
		t.Send(seat, d)
	}
}

// A Wait is what an undecided slot is waiting for.
type Wait int

const (
	ForNotice       Wait = iota // to be old enough
	ForPredecessor              // to be decided
	ForRecord                   // to be checked, or to come at all
	ForVotes                    // in round 0
	ForEndorsements             // in round 0
	ForRace                     // to be settled by later rounds
	Waits                       // how many there are
)

func (w Wait) String() string {
	return [...]string{"notice", "predecessor", "record", "votes", "endorsements", "race"}[w]
}

// Waiting counts the undecided slots by what they wait for, as of the last review.
func (t *Table) Waiting() [Waits]int { return t.waits }

func (t *Table) wait(s *slot) Wait {
	switch {
	case s.Contested():
		return ForRace
	case s.Active() && s.Locked():
		return ForEndorsements
	case s.Active():
		return ForVotes
	case s.unripeUntil != 0:
		return ForNotice
	case s.early:
		return ForPredecessor
	}
	return ForRecord
}

// Review repairs the slots that have stalled, and forgets old rumours. It is called several times a second.
func (t *Table) Review() {
	if t.Now >= t.sweptAt+sweepEvery {
		t.Sweep()
	}
	// Without a quorum nothing can be decided, and when it is back most slots need only what is already on its way.
	if !t.Quorate() {
		t.quorateSince = t.Now
	}
	t.undecided = slices.DeleteFunc(t.undecided, func(s *slot) bool { return s.gone || s.winner != nil })
	t.waits = [Waits]int{}
	var counts census
	repairs := repairCount{adoptions: repairsEach}
	if t.Desk.Congested() || t.behind {
		repairs.adoptions = adoptionsWhenLate
	}
	for _, s := range t.undecided {
		wait := t.wait(s)
		t.waits[wait]++
		if t.Now >= t.repairAt(s, wait) {
			t.repairIfRoom(s, wait, &repairs)
		}
		t.count(s, wait, &counts)
	}
	lanes.SetLonely(t.Lanes, t.Size, counts.lonely)
	t.recountIntake(counts.unseconded, counts.inquorate)
	t.behind = counts.overdue > manyOverdue
	t.Ripeness.Late(t.intakeDelay())
	t.view.Grace = Grace + t.Ripeness.Lag()/2
}

// A census counts the undecided slots that are in each kind of trouble, by lane or in all.
type census struct {
	inquorate  [roster.MaxSeats]int // fewer than nine are known to have them
	unseconded [roster.MaxSeats]int // fewer than five
	lonely     [roster.MaxSeats]int // fewer than five, although there has been time
	overdue    int                  // five or more, there has been time, and there is no race
}

// company counts the operators that are known to have the slot.
func (s *slot) company() int { return (s.voters() | s.holders).Len() }

func (t *Table) count(s *slot, wait Wait, c *census) {
	company, overdue := s.company(), t.Now >= s.overdueAt()
	if company < t.Size.Quorum() {
		c.inquorate[s.lane]++
	}
	switch {
	case company < t.Size.OneHonest():
		c.unseconded[s.lane]++
		if overdue && wait != ForNotice {
			c.lonely[s.lane]++
		}
	case overdue && (wait == ForVotes || wait == ForEndorsements):
		c.overdue++
	}
}

// A repairCount is what one review has done. Updates are counted apart, so that no flood of claims keeps an owner waiting.
type repairCount struct {
	done      [lanes.Classes][roster.MaxSeats]int
	adoptions int // how many of each may bundle the record again
}

func (t *Table) repairIfRoom(s *slot, wait Wait, r *repairCount) {
	done := &r.done[s.class()]
	lane := s.payer(done)
	adopt := done[lane] < max(r.adoptions, adoptionsWhenLate<<min((t.Now-s.openedAt)/agedAfter, agedDoublings))
	if adopt || done[lane] < repairsEach && s.company() >= t.Size.OneHonest() {
		done[lane]++
		t.repair(s, wait, lane, adopt)
	}
}

func (s *slot) class() lanes.Class {
	if s.ID.Version == 1 {
		return lanes.Claims
	}
	return lanes.Updates
}

// payer returns the lane that has had fewest repairs, of those that have brought the record that this operator stands for. An honest
// record must not wait among the junk of a liar who happened to bring it first.
func (s *slot) payer(repairs *[roster.MaxSeats]int) int {
	lane := s.lane
	if o := s.find(s.Standing()); o != nil {
		for _, at := range o.spellings {
			if at.seat != s.table.Self && repairs[at.seat] < repairs[lane] {
				lane = at.seat
			}
		}
	}
	return lane
}

func (s *slot) overdueAt() time.Duration { return max(s.openedAt, s.ripeAt()) + lonelyAfter }

// ripeAt returns from when others could have voted in the slot.
func (s *slot) ripeAt() time.Duration {
	if len(s.offers) == 0 {
		return 0
	}
	return max(s.offers[0].ripening.At, s.Entered())
}

func (t *Table) repairAt(s *slot, wait Wait) time.Duration {
	patience := stalledAfter
	switch {
	case wait == ForPredecessor:
		patience = earlyAfter
	case s.Active() && !s.idle:
		return max(s.lastAt, t.quorateSince) + longRace<<min(s.repaired, maxDoublings)
	case wait == ForRace:
		patience = raceStalledAfter
	}
	return max(s.lastAt, s.Entered(), t.quorateSince) + patience<<min(s.repaired, maxDoublings)
}

func (t *Table) repair(s *slot, wait Wait, lane int, adopt bool) {
	s.rouse()
	s.lastAt = t.Now
	s.repaired++
	if _, known := t.predecessor(s.ID); !known {
		// Whoever has brought a record of this slot has the certificate of the one before, or lies.
		var knowing roster.Set
		for _, o := range s.offers {
			knowing |= o.backers | o.namers
		}
		t.ask(t.Draw(1, knowing), &wire.Want{Slot: record.Slot{Name: s.ID.Name, Version: s.ID.Version - 1}, OnlyOutcome: true})
	}
	if o := s.find(s.Standing()); o != nil && s.Decided() == nil {
		t.counters.Stalls++
		t.Log.Debug("a slot has stalled", "name", o.record.Name, "slot", s.ID, "round", s.Round(), "waits_for", wait, "voters", s.Voters().Len())
		if s.repaired > 1 && (!t.behind || s.repaired > 3) { // saying it all again has not helped
			s.Concede()
		}
		if s.outranked {
			s.Confront(s, s.eldest().digest)
		}
		s.restate()
		if adopt {
			t.Desk.Adopt(o.record, lane)
			t.ask(t.Draw(1, t.Present), &wire.Want{Slot: s.ID, OnlyOutcome: true})
		}
	}
	t.resume(s)
}

// Resend repeats this seat's bundles to a peer that may have missed some. It can fetch the others' from those who run on them.
func (t *Table) Resend(seat int) {
	undecided := func(at spot) bool { return at.slot != nil && !at.slot.gone && at.slot.winner == nil }
	for _, b := range t.bundles.all {
		if b.Seat == t.Self && slices.ContainsFunc(b.spots, undecided) && t.Lanes[seat].TakeCopy(t.Now, b.bytes) {
			t.Send(seat, &wire.Bundle{Bundle: b.Bundle})
		}
	}
}
