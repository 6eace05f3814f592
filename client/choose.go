package client

import (
	"cmp"
	"slices"
	"time"
)

const (
	// racers is how many servers are asked at once: for every name while none has proved itself, and for one name every
	// raceEvery after that.
	racers    = 3
	raceEvery = time.Second
	// operatorHandicap keeps lookups off the operators while a mirror does about as well.
	operatorHandicap = 25 * time.Millisecond
	// overdueHandicap puts a server that is behind with its answers after those that have yet to prove themselves.
	overdueHandicap = 3 * firstPatience
	// probeEvery is the least time between two checks of who is still there.
	probeEvery = time.Second
	// firstPatience is how long a server that has never answered is given, beyond its round trip.
	firstPatience = 500 * time.Millisecond

	firstBan, longestBan = 2 * time.Second, 5 * time.Minute
)

// A standing is what the Client thinks of a server as a source of lookups.
type standing struct {
	// raced averages the time to answer in races only. There the rivals met the same conditions, so a stall of the whole
	// registry does not count against the one server in use. It is 0 until the server has proved itself.
	raced time.Duration
	// usual averages the time to answer any ask.
	usual time.Duration

	overdue     bool      // most of some ask is still unanswered, past its patience
	busyUntil   time.Time // it refused, and named a time
	overloaded  bool      // that was its reason
	ban         time.Duration
	bannedUntil time.Time
}

func (st *standing) observe(took time.Duration, race bool) {
	st.usual = (7*cmp.Or(st.usual, took) + took) / 8
	if race {
		st.raced = (cmp.Or(st.raced, took) + took) / 2
	}
}

// strike bans the server, for four times as long as the last time, unless that is long past.
func (st *standing) strike(now time.Time, atLeast time.Duration) {
	if now.After(st.bannedUntil) {
		if now.Sub(st.bannedUntil) > longestBan {
			st.ban = 0
		}
		st.ban *= 4
	}
	st.ban = min(max(st.ban, atLeast), longestBan)
	st.raced, st.usual, st.bannedUntil = 0, 0, now.Add(st.ban)
}

// A candidate is a server that can be asked now.
type candidate struct {
	*server
	roundTrip time.Duration
	handicap  time.Duration
}

// patience is how long an answer may take before another server is asked too.
func (c candidate) patience() time.Duration {
	if usual := c.standing.usual; usual > 0 {
		return usual + max(usual/2, slack)
	}
	return c.roundTrip + firstPatience
}

// candidates returns the servers that are connected and not busy, nearest first. The banned come last, since with
// nobody else left they can do no harm.
func candidates(servers []*server, now time.Time) (list []candidate) {
	for _, s := range servers {
		roundTrip, connected := s.distance()
		if !connected || now.Before(s.standing.busyUntil) {
			continue
		}
		c := candidate{server: s, roundTrip: roundTrip}
		if s.seat != noSeat {
			c.handicap += operatorHandicap
		}
		if s.standing.overdue {
			c.handicap += overdueHandicap
		}
		if now.Before(s.standing.bannedUntil) {
			c.handicap += s.standing.ban
		}
		list = append(list, c)
	}
	slices.SortFunc(list, func(a, b candidate) int { return cmp.Compare(a.roundTrip+a.handicap, b.roundTrip+b.handicap) })
	return list
}

// favourite moves the candidate that has done best in races to the front, if any has proved itself.
func favourite(list []candidate) {
	score := func(c candidate) time.Duration {
		return cmp.Or(c.standing.raced, c.roundTrip+2*firstPatience) + c.handicap
	}
	best := 0
	for i, c := range list {
		if score(c) < score(list[best]) {
			best = i
		}
	}
	for ; best > 0; best-- {
		list[best], list[best-1] = list[best-1], list[best]
	}
}
