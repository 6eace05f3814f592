package send

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/roster"
)

// seats is what a Client thinks of one shard's operators as places for one kind of write. It does no I/O and reads no clock.
//
// The best seat is the nearest that has bundled for this Client, unless it has lately refused a write or is suspected of sitting on
// them. A seat that drops writes can still be the quickest to pass on their outcomes, and can say that it bundled them. What gives
// it away is the word of a seat that was asked later, and had to bundle the write itself. That witness may be the liar, so suspicion
// only changes the order, and passes with time. What the Client has timed for itself counts for more: see trackRecord.
type seats struct {
	all        []seat
	sponsoring roster.Set // those that keep a quota for this kind of write

	// As of the last call to rank.
	order     []int // the best first
	connected roster.Set
	refusers  roster.Set

	trackRecord

	suspects roster.Set
	proven   roster.Set // those that have said that they bundled a write, since they were last suspected

	unchecked int // how many more writes may go without a spot check
	checkedAt time.Time

	line line
	shed bool // a write has been given up as overloaded, and no further seat has been sought since
}

type seat struct {
	roundTrip          time.Duration
	refusal, suspicion penalty
	room
}

// A room is what a seat has lately shown of its room for writes. After it has refused one for want of room, it is left to rest.
// Meanwhile it is sent only one write for each that it answers, which keeps up the share that it was giving this Client. Otherwise
// each write would be offered to many seats in vain, and an overloaded registry would have many times as much to read.
type room struct {
	restUntil time.Time
	freed     int
}

// closedFor returns how long the seat is to be sent nothing more, unless it answers a write.
func (r *room) closedFor(now time.Time) time.Duration {
	if r.freed > 0 {
		return 0
	}
	return max(r.restUntil.Sub(now), 0)
}

func newSeats(size roster.Size) seats {
	return seats{trackRecord: trackRecord{size: size}, all: make([]seat, size), order: slices.Collect(size.All().Seats()), unchecked: limits.CheckEvery}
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
			membersLast(ss.failing, a, b), membersLast(suspects, a, b), cmp.Compare(ss.grade(a), ss.grade(b)),
			membersLast(refusers, a, b), membersLast(^ss.proven, a, b),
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

// choose returns the connected seat that a write should go to next, given those that it has been to. It also says for how long
// that seat may have the write to itself.
//
// A spot check trusts nobody. It goes to the nearest seat in good standing, proven or not, which is how a seat that is nearer than
// the best comes back into use at the risk of only one write.
func (ss *seats) choose(asked roster.Set, now time.Time) (number int, alone time.Duration, found bool) {
	full := ss.full(now)
	if number, alone, found = ss.chooseSponsoring(ss.connected &^ asked &^ full); found {
		return number, alone, true
	}
	at := slices.IndexFunc(ss.order, (ss.connected &^ asked &^ full).Has)
	if at < 0 {
		return 0, 0, false
	}
	switch number = ss.order[at]; {
	case ss.proven == 0:
		return number, min(limits.FirstHedgeAfter+ss.all[number].roundTrip, limits.HedgeAfter), true
	case !ss.proven.Has(number):
		return number, limits.HedgeAfter, true
	case asked != 0:
		return number, limits.ProvenHedgeAfter, true
	}
	ss.unchecked--
	if ss.unchecked > 0 || now.Sub(ss.checkedAt) < limits.HedgeAfter {
		return number, limits.ProvenHedgeAfter, true
	}
	ss.unchecked, ss.checkedAt = limits.CheckEvery, now
	for other := range (ss.connected &^ ss.suspects &^ ss.refusers &^ full).Seats() {
		if ss.all[other].roundTrip < ss.all[number].roundTrip {
			number = other
		}
	}
	return number, limits.HedgeAfter, true
}

// farthest returns the farthest seat that a write could go to, of those whose standing is no worse than that of the best.
//
// Operators that are coerced together are often neighbours. So once the nearest two have sat on a write, it goes far away. To work
// outwards through four liars would take it five seconds.
func (ss *seats) farthest(best int, asked roster.Set, now time.Time) int {
	open := ss.connected &^ asked &^ ss.full(now)
	for _, worse := range []roster.Set{ss.failing, ss.suspects, ss.refusers} {
		if !worse.Has(best) {
			open &^= worse
		}
	}
	for other := range open.Seats() {
		if ss.all[other].roundTrip > ss.all[best].roundTrip {
			best = other
		}
	}
	return best
}

// bundled takes a seat's word that it had to bundle a write, although the seats ahead had been given it earlier. It returns
// those of them that were not suspected until now.
func (ss *seats) bundled(number int, ahead roster.Set, now time.Time) (newSuspects roster.Set) {
	newSuspects = ss.suspectAll(ahead, now)
	ss.proven, ss.all[number].refusal = ss.proven.With(number), penalty{}
	ss.all[number].freed++
	return newSuspects
}

// suspectAll suspects those of some seats that are not suspected already, and returns them.
func (ss *seats) suspectAll(some roster.Set, now time.Time) (newSuspects roster.Set) {
	newSuspects = some &^ ss.suspects
	for number := range newSuspects.Seats() {
		ss.suspect(number, now)
	}
	return newSuspects
}

// suspect puts a seat last. Whichever takes its place is checked at once, since that may be a liar who has slandered it.
func (ss *seats) suspect(number int, now time.Time) {
	ss.all[number].suspicion.impose(limits.SuspectsPenalty, now)
	ss.suspects, ss.unchecked = ss.suspects.With(number), 0
}

// refused puts a seat behind those that have not refused anything lately, until it bundles a write again.
func (ss *seats) refused(number int, now time.Time) {
	ss.all[number].refusal.impose(limits.RefusersPenalty, now)
}

// full returns the seats that are to be sent no write just now.
func (ss *seats) full(now time.Time) (full roster.Set) {
	for number := range ss.all {
		if ss.all[number].closedFor(now) > 0 {
			full = full.With(number)
		}
	}
	return full
}

// overloaded reports whether more seats are full than can lie, before the best that could be asked. If so, it says how soon the
// first of them may have room. A Client that has been served before looks as far as nine seats, since beside a mob each of them
// gives it only a small share.
func (ss *seats) overloaded(asked roster.Set, now time.Time) (relief time.Duration, _ bool) {
	var waits []time.Duration
	for _, number := range ss.order {
		if wait := ss.all[number].closedFor(now); wait > 0 {
			waits = append(waits, wait)
		} else if (ss.connected &^ asked).Has(number) {
			break
		}
	}
	size := roster.Size(len(ss.all))
	if len(waits) < size.OneHonest() || ss.proven != 0 && len(waits) < size.Quorum() {
		return 0, false
	}
	return slices.Min(waits), true
}

// wantsAnother reports, once for each write that was shed, whether a further seat should be dialled. Five full seats may be four
// liars and one honest, while all the others have room. Only a Client that tries again asks this, so one that gives up costs no more.
func (ss *seats) wantsAnother() bool {
	shed := ss.shed
	ss.shed = false
	return shed && ss.connected.Len() < roster.Size(len(ss.all)).Quorum()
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
		p.length = min(2*p.length, limits.PenaltyGrowth*shortest)
	default:
		p.length = shortest
	}
	p.until = now.Add(p.length)
}
