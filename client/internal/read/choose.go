package read

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/roster"
)

const (
	// raceEvery is the time between two races, once some server has proved itself. In a race, one name is asked of
	// several servers to compare their speed.
	raceEvery = time.Second
	// operatorHandicap is added to an operator's time, to keep lookups off the operators while a mirror does about as
	// well. An answer is a hundred times as large as the name in a question, and an operator's link is needed for
	// writes. It is well above the 25 ms for which a busy mirror gathers asks and an idle operator does not.
	operatorHandicap = 75 * time.Millisecond
	// seekMirrorEvery is how often a reader dials the mirrors again, if all have failed it.
	seekMirrorEvery = time.Minute
	// probeEvery is the least time between two rounds of pings, which find out which servers are still there.
	probeEvery = time.Second
	// promptAnswer is about how long an honest server takes beyond its round trip, to gather statements from across the world.
	promptAnswer = 200 * time.Millisecond
	// quietLimit is how long a server may say nothing before the next ask comes with a probe. It is also how long, beyond a
	// round trip, the server may take to reply to the probe before others are asked too. That is far less than the wait for an
	// answer.
	quietLimit = 60 * time.Millisecond
)

// A standing is what the Client keeps about a server as a source of lookups.
type standing struct {
	health
	basis
}

// standing returns what is thought of a server. The caller holds the lock.
func (r *reads) standing(s *conn.Server) *standing {
	st := r.standings[s]
	if st == nil {
		st = new(standing)
		r.standings[s] = st
	}
	return st
}

// A candidate is a server that can be asked now.
type candidate struct {
	*conn.Server
	standing  *standing
	roundTrip time.Duration
	handicap  time.Duration
}

func (c candidate) patience() time.Duration { return c.standing.patience(c.roundTrip) }

// silent reports whether the server has left a probe unanswered for longer than a round trip plus grace.
func (c candidate) silent(now time.Time, grace time.Duration) bool {
	return c.IsUnheard() && now.Sub(c.standing.probed) > c.roundTrip+grace
}

// candidates returns the servers that are connected and may be asked, nearest first.
func (r *reads) candidates(servers []*conn.Server, now time.Time) (list []candidate) {
	for _, s := range servers {
		roundTrip, connected := s.Distance()
		if !connected || r.standing(s).stateAt(now) >= resting {
			continue
		}
		c := candidate{Server: s, standing: r.standing(s), roundTrip: roundTrip, handicap: r.standing(s).handicap(now)}
		if s.Seat != conn.NoSeat {
			c.handicap += operatorHandicap
		}
		if s.Direct { // Its seat has relays, which are there to spare it.
			c.handicap += operatorHandicap
		}
		if c.silent(now, quietLimit) {
			c.handicap += overdueHandicap
		}
		list = append(list, c)
	}
	slices.SortFunc(list, func(a, b candidate) int { return cmp.Compare(a.roundTrip+a.handicap, b.roundTrip+b.handicap) })
	return list
}

// sparingFarSeats returns the servers that lookups may go to. While any seat is overloaded, that leaves out the seats
// beyond the nearest five. A Client that writes is connected to every seat, and if its lookups went on to each in turn,
// they would queue on every operator's link, and fewer would be answered in all. See journal/dials.md.
func (r *reads) sparingFarSeats(now time.Time) []*conn.Server {
	if !slices.ContainsFunc(r.Operators, func(s *conn.Server) bool { return r.standing(s).isFull(now) }) {
		return r.sources
	}
	var seats []candidate
	for _, s := range r.Operators {
		roundTrip, connected := s.Distance()
		c := candidate{Server: s, standing: r.standing(s), roundTrip: roundTrip}
		serves := c.standing.stateAt(now) == ready && !c.silent(now, quietLimit)
		if connected && (serves || c.standing.isFull(now)) {
			seats = append(seats, c)
		}
	}
	slices.SortFunc(seats, func(a, b candidate) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	far := seats[min(len(seats), r.Verifier.Size().OneHonest()):]
	return slices.DeleteFunc(slices.Clone(r.sources), func(s *conn.Server) bool {
		return slices.ContainsFunc(far, func(c candidate) bool { return c.Server == s })
	})
}

// promoteBest moves the candidate that has done best in races to the front, if any has proved itself.
func promoteBest(list []candidate) {
	score := func(c candidate) time.Duration {
		return cmp.Or(c.standing.raced, c.roundTrip+2*firstPatience) + c.handicap
	}
	best := 0
	for i, c := range list {
		if score(c) < score(list[best]) {
			best = i
		}
	}
	promote(list, best)
}

// promoteChallenger moves to the front the candidate that has waited longest to be asked, of those that might replace
// the favourite. A server's measured speed changes only in races. If the nearest servers took every race, three slow
// liars nearby would keep for good any reader whom a farther server had failed once.
func promoteChallenger(list []candidate, favourite candidate, now time.Time) {
	best := -1
	for i, c := range list {
		if c.mightReplace(favourite, now) && (best < 0 || c.standing.asked.Before(list[best].standing.asked)) {
			best = i
		}
	}
	promote(list, best)
}

// mightReplace reports whether c is a mirror that could spare an operator, or would be quicker than the favourite if it answered promptly.
func (c candidate) mightReplace(favourite candidate, now time.Time) bool {
	spares := c.Seat == conn.NoSeat && favourite.Seat != conn.NoSeat
	quicker := c.roundTrip+promptAnswer+c.handicap < favourite.standing.raced+favourite.handicap
	return (spares || quicker) && c.standing.stateAt(now) != banned
}

// promote moves the candidate at an index to the front, and keeps the others in order.
func promote(list []candidate, i int) {
	for ; i > 0; i-- {
		list[i], list[i-1] = list[i-1], list[i]
	}
}

// A census counts the servers of a shard, as sources of lookups.
type census struct {
	connected     int
	unbanned      int  // those of them that are not banned
	untried       bool // some server that is not connected has not failed either
	untriedMirror bool // one such server is a mirror
	mirrors       int  // that are connected
	// enough is set if more operators are connected, or full, than can lie. If they all fail a lookup, others would too.
	enough bool
}

func (c census) canGrow() bool { return c.untried && !c.enough }

func (r *reads) census(now time.Time) (c census) {
	operators := 0
	for _, s := range r.Servers {
		link, err := s.State()
		if link == nil {
			c.untried = c.untried || err == nil && !s.Spare
			c.untriedMirror = c.untriedMirror || err == nil && s.Seat == conn.NoSeat
			if s.Seat != conn.NoSeat && r.standing(s).isFull(now) {
				operators++ // it is full
			}
			continue
		}
		c.connected++
		if s.Seat == conn.NoSeat {
			c.mirrors++
		}
		if r.standing(s).stateAt(now) == banned {
			continue // If it counted, it could keep back the last refusal that a lookup needs, and no other would be dialled.
		}
		c.unbanned++
		// One that has left a probe unanswered may be beyond a break in the network.
		if s.Seat != conn.NoSeat && (!s.IsUnheard() || now.Sub(r.standing(s).probed) < firstPatience) {
			operators++
		}
	}
	c.enough = operators >= roster.Size(len(r.Operators)).OneHonest()
	return c
}

// recruit dials up to short more servers, unless the census says that there are enough.
func (r *reads) recruit(c census, short int, now time.Time) {
	if short > 0 && !c.enough {
		r.Connector.Seek(conn.Reading, c.connected+short)
	}
	// Whoever keeps on reading should try a mirror, even if it is connected to operators for the sake of its writes.
	// If an operator beats the mirrors that it has, as when those of its own city lie, it tries one more after each race.
	since := now.Sub(r.mirrorSought)
	first := c.mirrors == 0 && (c.untriedMirror || since > seekMirrorEvery)
	another := r.onOperator && c.untriedMirror && c.mirrors < limits.MaxMirrorsTried && since > raceEvery
	if r.asked > limits.Racers && (first || another) {
		r.mirrorSought = now
		r.Connector.Seek(conn.Mirroring, c.mirrors+1)
	}
	r.Connector.Revisit(now)
}
