package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/roster"
)

// seats is what a Client thinks of one shard's operators as places to write. It does no I/O and reads no clock.
//
// The best seat is the nearest that has bundled for this Client, unless it has lately refused a write or is suspected of sitting on
// them. A seat that drops writes can still be the quickest to pass on their outcomes, and can say that it bundled them. What gives
// it away is the word of a seat that was asked later, and had to bundle the write itself. That witness may be the liar, so suspicion
// only changes the order, and passes with time.
type seats struct {
	all []seat

	// As of the last call to rank.
	order     []int // the best first
	connected roster.Set
	refusers  roster.Set

	suspects roster.Set
	proven   roster.Set // those that have said that they bundled a write, since they were last suspected

	unchecked int // how many more writes may go without a spot check
	checkedAt time.Time
}

type seat struct {
	roundTrip          time.Duration
	refusal, suspicion penalty
	fullUntil          time.Time // the time that it named when it had no place for a connection
}

func newSeats(size roster.Size) seats {
	return seats{all: make([]seat, size), order: slices.Collect(size.All().Seats()), unchecked: checkEvery}
}

// rank puts the seats in order. It calls distance to learn how each one's connection stands.
func (ss *seats) rank(now time.Time, distance func(seat int) (roundTrip time.Duration, connected bool)) {
	var connected, suspects, refusers roster.Set
	for number := range ss.all {
		s := &ss.all[number]
		roundTrip, up := distance(number)
		if up {
			s.roundTrip, connected = roundTrip, connected.With(number)
		}
		if now.Before(s.suspicion.until) {
			suspects = suspects.With(number)
		}
		if now.Before(s.refusal.until) {
			refusers = refusers.With(number)
		}
	}
	pardoned := ss.suspects &^ suspects
	ss.connected, ss.refusers, ss.suspects, ss.proven = connected, refusers, suspects, ss.proven&^pardoned
	slices.SortFunc(ss.order, func(a, b int) int {
		return cmp.Or(
			membersLast(suspects, a, b), membersLast(refusers, a, b), membersLast(^ss.proven, a, b),
			cmp.Compare(ss.disrepute(a), ss.disrepute(b)), cmp.Compare(ss.all[a].roundTrip, ss.all[b].roundTrip), a-b,
		)
	})
}

// disrepute orders the seats that are not proven by how long they were last suspected. The second seat is the witness in spot
// checks, so without this each pardon would let a liar slander the first.
func (ss *seats) disrepute(number int) time.Duration {
	if ss.proven.Has(number) {
		return 0
	}
	return ss.all[number].suspicion.length
}

func membersLast(set roster.Set, a, b int) int { return int(set>>a&1) - int(set>>b&1) }

// choose returns the connected seat that a write should go to next, given those that it has been to. It also reports whether
// that seat is trusted to have a write to itself for longer.
//
// A spot check trusts nobody. It goes to the nearest seat in good standing, proven or not, which is how a seat that is nearer than
// the best comes back into use at the risk of only one write.
func (ss *seats) choose(asked roster.Set, now time.Time) (number int, trusted, found bool) {
	at := slices.IndexFunc(ss.order, (ss.connected &^ asked).Has)
	if at < 0 {
		return 0, false, false
	}
	number = ss.order[at]
	trusted = ss.proven.Has(number)
	if asked != 0 || !trusted {
		return number, trusted, true
	}
	ss.unchecked--
	if ss.unchecked > 0 || now.Sub(ss.checkedAt) < hedgeAfter {
		return number, true, true
	}
	ss.unchecked, ss.checkedAt = checkEvery, now
	for other := range (ss.connected &^ ss.suspects &^ ss.refusers).Seats() {
		if ss.all[other].roundTrip < ss.all[number].roundTrip {
			number = other
		}
	}
	return number, false, true
}

// bundled takes a seat's word that it had to bundle a write, although the seats ahead had been given it earlier. It returns
// those of them that were not suspected until now.
func (ss *seats) bundled(number int, ahead roster.Set, now time.Time) (newSuspects roster.Set) {
	newSuspects = ahead &^ ss.suspects
	for other := range newSuspects.Seats() {
		ss.suspect(other, now)
	}
	ss.proven = ss.proven.With(number)
	return newSuspects
}

// suspect puts a seat last. Whichever takes its place is checked at once, since that may be a liar who has slandered it.
func (ss *seats) suspect(number int, now time.Time) {
	ss.all[number].suspicion.impose(suspectsPenalty, now)
	ss.suspects, ss.unchecked = ss.suspects.With(number), 0
}

// refused puts a seat behind those that have not refused anything lately.
func (ss *seats) refused(number int, now time.Time) {
	ss.all[number].refusal.impose(refusersPenalty, now)
}

// full reports whether more seats than can lie have no place for a connection, and how soon the first may have one.
func (ss *seats) full(now time.Time) (soonest time.Duration, overloaded bool) {
	var waits []time.Duration
	for i := range ss.all {
		if wait := ss.all[i].fullUntil.Sub(now); wait > 0 {
			waits = append(waits, wait)
		}
	}
	if len(waits) < roster.Size(len(ss.all)).OneHonest() {
		return 0, false
	}
	return slices.Min(waits), true
}

// A penalty doubles if it is earned again soon after it has ended.
type penalty struct {
	length time.Duration
	until  time.Time
}

func (p *penalty) impose(shortest time.Duration, now time.Time) {
	switch since := now.Sub(p.until); {
	case since < 0:
		return
	case since < p.length:
		p.length = min(2*p.length, penaltyGrowth*shortest)
	default:
		p.length = shortest
	}
	p.until = now.Add(p.length)
}
