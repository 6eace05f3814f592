package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// longestRest bounds how long a seat's own word keeps writes away from it.
	longestRest = 2 * time.Second
	// A seat that has refused something is demoted, which puts it behind the others: for firstDemotion, and for longer if it
	// refuses again. One that has been caught lying starts at liarsDemotion.
	firstDemotion, liarsDemotion, longestDemotion = time.Second, time.Minute, 5 * time.Minute
	// A seat does not acknowledge a notice, so one that is paused or cut off seems to take it. While others refuse, the Client would
	// end up with only such seats and the liars. So for waryFor after a refusal it makes sure that the seats still answer.
	waryFor = 2 * longestRest
	// maxSubmitBytes keeps a message well within what an operator takes from a client.
	maxSubmitBytes = 128 << 10
)

// A class is a kind of write that seats turn away apart from the other. They refuse claims long before updates.
type class int

const (
	claims class = iota
	updates
	classes
)

func (w *write) class() class {
	if w.record.Version == 1 {
		return claims
	}
	return updates
}

// A seat is what the Client thinks of an operator as a place to write, and what is about to be sent there.
type seat struct {
	// A seat that has refused a write rests: it is sent nothing new of that class until the time that it named.
	restsUntil   [classes]time.Time
	overloaded   [classes]bool // that was its reason
	demotion     time.Duration
	demotedUntil time.Time
	refusedAt    time.Time
	shunned      bool // it has been caught lying
	expelled     bool // its connection is being closed for a forgery

	// As of the last survey.
	conn      transport.Conn
	roundTrip time.Duration
	demoted   bool

	notices         []record.Digest
	flags           []wire.Flag
	firsts, backups [][]byte
}

// seats is the operators of one shard, as places to write. It is guarded by the lock of writes.
type seats struct {
	shard     *shard
	all       []seat
	waryUntil time.Time
	busyUntil time.Time // more seats than can lie have lately refused

	// As of the last survey.
	order      []int               // of all the seats: the nearest first, and the demoted last
	usable     [classes]roster.Set // connected, live and not resting
	overloaded [classes]bool       // more seats than can lie are resting for that reason
	connected  roster.Set
	mute       roster.Set // of those, the ones that have stopped answering while the Client is wary
	untried    bool       // some seat that is not connected has not failed either
	// short is the most seats that any write of this step has wanted and not had.
	short int
}

func newSeats(sh *shard) seats {
	ss := seats{shard: sh, all: make([]seat, len(sh.operators)), order: make([]int, len(sh.operators))}
	for number := range ss.order {
		ss.order[number] = number
	}
	return ss
}

// survey notes how the connections stand. Each step begins with one.
func (ss *seats) survey(now time.Time) {
	ss.usable, ss.connected, ss.mute, ss.untried, ss.short = [classes]roster.Set{}, 0, 0, false, 0
	for number := range ss.all {
		s, link := &ss.all[number], ss.shard.operators[number].link()
		s.conn, s.roundTrip, s.demoted = link.conn, link.roundTrip, now.Before(s.demotedUntil)
		ss.untried = ss.untried || link.conn == nil && link.err == nil
		if link.conn != nil {
			ss.connected = ss.connected.With(number)
			ss.shard.operators[number].greet()
		}
		if link.conn != nil && now.Before(ss.waryUntil) {
			ignores := ss.shard.operators[number].ignoresPings(now)
			if ignores {
				ss.mute = ss.mute.With(number)
			}
		}
		for c := range classes {
			if link.conn != nil && !link.unready && !now.Before(s.restsUntil[c]) {
				ss.usable[c] = ss.usable[c].With(number)
			}
		}
	}
	ss.usable[claims] &^= ss.mute
	for c := range classes {
		_, ss.overloaded[c] = ss.relief(c, now)
	}
	slices.SortFunc(ss.order, func(a, b int) int { return cmp.Compare(ss.all[a].remoteness(), ss.all[b].remoteness()) })
}

func (s *seat) remoteness() time.Duration {
	if s.demoted {
		return s.roundTrip + s.demotion
	}
	return s.roundTrip
}

// pick returns the best count of the seats that will take a class of write, apart from skip, or as many as there are.
func (ss *seats) pick(c class, count int, skip roster.Set) (picked roster.Set) {
	for _, number := range ss.rank(make([]int, 0, roster.MaxSeats), ss.usable[c]&^skip, count) {
		picked = picked.With(number)
	}
	return picked
}

// passedOver returns those of the nearest count seats that will take a claim, but are demoted. Liars need never refuse anything, so
// a Client that left out whoever does would end up with the liars and one busy honest seat.
func (ss *seats) passedOver(count int) (seats roster.Set) {
	for number := range ss.nearest(count, ss.usable[claims]).Seats() {
		if ss.all[number].demoted {
			seats = seats.With(number)
		}
	}
	return seats
}

// nearest returns those of some seats than which fewer than count are nearer, whatever the Client thinks of them.
func (ss *seats) nearest(count int, among roster.Set) (seats roster.Set) {
	for number := range among.Seats() {
		nearer := 0
		for other := range among.Seats() {
			if ss.all[other].roundTrip < ss.all[number].roundTrip {
				nearer++
			}
		}
		if nearer < count {
			seats = seats.With(number)
		}
	}
	return seats
}

// enlist is pick for a caller that needs all count seats. If there are too few, more are dialled at the end of the step, but
// not under overload: a crowd that answered refusals with handshakes would make the overload worse.
func (ss *seats) enlist(c class, count int, skip roster.Set) roster.Set {
	picked := ss.pick(c, count, skip)
	if !ss.overloaded[c] {
		ss.short = max(ss.short, count-picked.Len())
	}
	return picked
}

// recruit seeks the connections that the writes of a step were short of.
func (ss *seats) recruit(now time.Time) {
	if ss.short > 0 {
		ss.shard.connector.seek(writing, ss.connected.Len()+ss.short)
	}
	ss.shard.connector.revisit(now)
}

// rank appends the best count of some seats to an empty list, the best first.
func (ss *seats) rank(list []int, among roster.Set, count int) []int {
	for _, number := range ss.order {
		if len(list) < count && among.Has(number) {
			list = append(list, number)
		}
	}
	return list
}

// withoutDemoted cuts the demoted seats off the end of a ranked list, but leaves at least one seat.
func (ss *seats) withoutDemoted(ranked []int) []int {
	for len(ranked) > 1 && ss.all[ranked[len(ranked)-1]].demoted {
		ranked = ranked[:len(ranked)-1]
	}
	return ranked
}

// farthest returns the longest round trip to any of some seats.
func (ss *seats) farthest(among roster.Set) (roundTrip time.Duration) {
	for number := range among.Seats() {
		roundTrip = max(roundTrip, ss.all[number].roundTrip)
	}
	return roundTrip
}

// relief reports whether more seats than can lie are too busy for a class of write, and how soon the first will have rested.
func (ss *seats) relief(c class, now time.Time) (soonest time.Duration, overloaded bool) {
	soonest, busy := longestRest, 0
	for i := range ss.all {
		if s := &ss.all[i]; s.overloaded[c] && now.Before(s.restsUntil[c]) {
			soonest = min(soonest, s.restsUntil[c].Sub(now))
			busy++
		}
	}
	return soonest, busy >= ss.shard.verifier.Size().OneHonest()
}

// refused notes that a seat has turned a write away for now.
func (ss *seats) refused(number int, c class, m *wire.Refusal, now time.Time) {
	s := &ss.all[number]
	if !now.Before(s.restsUntil[c]) {
		s.restsUntil[c], s.overloaded[c] = now.Add(min(retryTime(m), longestRest)), m.Reason == wire.Overloaded
	}
	s.demote(now, firstDemotion)
	s.refusedAt, ss.waryUntil = now, now.Add(waryFor)
	ss.pardon(now)
}

// pardon lifts the demotions of the seats that have lately refused, if there are more of them than can lie. The whole registry is
// then busy, and once that is over the nearest seats will be the best again.
func (ss *seats) pardon(now time.Time) {
	var refusers roster.Set
	for number := range ss.all {
		if now.Sub(ss.all[number].refusedAt) < waryFor {
			refusers = refusers.With(number)
		}
	}
	if refusers.Len() < ss.shard.verifier.Size().OneHonest() {
		return
	}
	ss.busyUntil = now.Add(waryFor)
	for number := range refusers.Seats() {
		if s := &ss.all[number]; !s.shunned {
			s.demotion, s.demotedUntil = 0, time.Time{}
		}
	}
}

// shun notes that a seat has lied. It is still used if there are too few others, since it can do no harm then.
func (ss *seats) shun(number int, now time.Time) {
	ss.all[number].shunned = true
	ss.all[number].demote(now, liarsDemotion)
}

// expel shuns a seat that has sent a forgery, and is about to be hung up on.
func (ss *seats) expel(number int, now time.Time) {
	ss.shun(number, now)
	ss.all[number].expelled = true
}

// demote puts the seat behind the others, for four times as long as before if it has offended again soon after.
func (s *seat) demote(now time.Time, atLeast time.Duration) {
	switch since := now.Sub(s.demotedUntil); {
	case since > 4*s.demotion:
		s.demotion = 0
	case since >= 0:
		s.demotion *= 4
	case s.demotion >= atLeast:
		return
	}
	s.demotion = min(max(s.demotion, atLeast), longestDemotion)
	s.demotedUntil = now.Add(s.demotion)
}

func (ss *seats) notify(number int, notice record.Digest) {
	s := &ss.all[number]
	s.notices = append(s.notices, notice)
}

func (ss *seats) flag(number int, claim *record.Record) {
	s := &ss.all[number]
	s.flags = append(s.flags, wire.FlagOf(claim))
}

func (ss *seats) submit(number int, r *record.Record, first bool) {
	if s := &ss.all[number]; first {
		s.firsts = append(s.firsts, r.Bytes())
	} else {
		s.backups = append(s.backups, r.Bytes())
	}
}

// flush sends what a step has gathered, on the connections that its survey found. If one has broken since, writes.lost
// is still to come, and undoes what was counted on it.
func (ss *seats) flush() {
	for i := range ss.all {
		s := &ss.all[i]
		if s.conn != nil && len(s.firsts)+len(s.backups)+len(s.notices)+len(s.flags) > 0 {
			ss.shard.operators[i].used.Store(true)
			for part := range slices.Chunk(s.flags, wire.MaxSubmit) {
				s.conn.Send(&wire.Revealed{Names: part})
			}
			submit(s.conn, s.firsts, true)
			submit(s.conn, s.backups, false)
			for part := range slices.Chunk(s.notices, wire.MaxSubmit) {
				s.conn.Send(&wire.Notify{Notices: part})
			}
		}
		s.notices, s.flags, s.firsts, s.backups = nil, nil, nil, nil
	}
}

func submit(conn transport.Conn, records [][]byte, first bool) {
	for len(records) > 0 {
		n := 0
		for size := 0; n < min(len(records), wire.MaxSubmit) && size < maxSubmitBytes; n++ {
			size += len(records[n])
		}
		conn.Send(&wire.Submit{First: first, Records: records[:n]})
		records = records[n:]
	}
}
