package conn

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ark-registry/ark/client/internal/limits"
)

// When the registry is in trouble, every newcomer needs further servers, and its handshakes are slow or fail. If each answered that with
// another race, the crowd's dials would keep the registry in trouble. So a Client can afford only a few races, which find the nearest
// servers. After those it dials just as many as it is short of, and soon only one a second. See journal/dials.md.

const (
	// maxMirrorsRaced bounds a race, however many mirrors there are. A reader that keeps on asking can afford a wider one, and
	// needs it: a mirror that is not among the nearest would lose to an operator that is.
	maxMirrorsRaced, maxMirrorsSought = 16, 64
	// mirrorsHeadStart is how long after the mirrors the operators join a race.
	mirrorsHeadStart = 25 * time.Millisecond
	// letDownLimit is how many operators may win a race to connect and then fail, before the Client dials, outside any
	// race, an operator that has not failed. See reachOut.
	letDownLimit = 4
	// revisitEvery is how often a Client that is in use dials the servers that have failed it. They may be its nearest.
	revisitEvery = 5 * time.Second
)

// An allowance is a token bucket. It permits one act in every so long, of which some can be saved up, and starts full.
type allowance struct {
	every time.Duration
	most  int
	whole time.Time // when it will be full again
}

// These are a Connector's budgets: of races for each use, and of dials outside races.
var (
	raceAllowances = [uses]allowance{
		Writing:   {every: 30 * time.Second, most: 1},
		Reading:   {every: 30 * time.Second, most: 2},
		Mirroring: {every: 30 * time.Second, most: limits.MaxMirrorsTried},
	}
	dialAllowance = allowance{every: time.Second, most: 13}
)

func (a *allowance) left(now time.Time) int {
	owed := max(a.whole.Sub(now), 0)
	return a.most - int((owed+a.every-1)/a.every)
}

func (a *allowance) isAmple(now time.Time) bool { return a.left(now) > a.most/2 }

func (a *allowance) spend(now time.Time) { a.whole = now.Add(max(a.whole.Sub(now), 0) + a.every) }

func (a *allowance) refund() { a.whole = a.whole.Add(-a.every) }

// seek dials for a use that is short of so many servers.
func (c *Connector) seek(u Use, short int, now time.Time) {
	if u != Mirroring {
		c.reachOut(now)
	}
	oneMore := u == Writing && short == 1 && c.targets[u] > c.shard.Verifier.Size().OneHonest()
	for _, s := range c.shard.Servers {
		if s.serves(u) && s.attempt.phase == racing && now.Before(s.attempt.stallsAt) {
			short--
		}
	}
	switch races := &c.races[u]; {
	case short <= 0:
	case u == Mirroring && !c.dials.isAmple(now): // A Client that is running out of dials must not spend them on finding better servers.
	case oneMore || races.left(now) <= 0:
		c.dialFew(u, short, now)
	case c.race(u, now) > 0:
		races.spend(now)
	}
}

// race starts to dial every server that would do for a use, and returns how many. Mirrors get a head start, to keep readers off the operators.
func (c *Connector) race(u Use, now time.Time) (dials int) {
	mirrors, handicap := c.shard.Mirrors(), time.Duration(0)
	if u != Writing && len(mirrors) > 0 {
		handicap = mirrorsHeadStart
		room := maxMirrorsRaced
		if u == Mirroring {
			room = maxMirrorsSought
		}
		for _, s := range mirrors {
			if s.attempt.phase == racing {
				room--
			}
		}
		for _, s := range shuffled(mirrors) {
			if dials < room && s.isDialledFor(u) && c.enter(s, 0, now) {
				dials++
			}
		}
	}
	for _, s := range shuffled(c.shard.Operators) {
		if s.isDialledFor(u) && c.enter(s, handicap+s.Handicap, now) {
			dials++
		}
	}
	return dials
}

func (s *Server) isDialledFor(u Use) bool { return s.serves(u) && (u == Mirroring || !s.Spare) }

func shuffled(servers []*Server) []*Server {
	servers = slices.Clone(servers)
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return servers
}

// dialFew dials count servers at random, or as many as the Client's limit on dials permits. Servers that have failed
// come last. Seats come before mirrors, since a refused request ends only when f+1 seats have refused it.
func (c *Connector) dialFew(u Use, count int, now time.Time) {
	order := shuffled(c.shard.Servers)
	slices.SortStableFunc(order, func(a, b *Server) int {
		x, y := &a.attempt, &b.attempt
		return cmp.Or(FalseFirst(x.missed, y.missed), FalseFirst(!x.missed && a.Seat == NoSeat, !y.missed && b.Seat == NoSeat), FalseFirst(x.near, y.near))
	})
	for _, s := range order {
		if count > 0 && s.isDialledFor(u) && c.enterPaying(s, s.Handicap, &c.dials, now) {
			count--
		}
	}
}

// enterPaying is enter for a dial that an allowance must pay for.
func (c *Connector) enterPaying(s *Server, delay time.Duration, payer *allowance, now time.Time) bool {
	entered := payer.left(now) > 0 && c.enter(s, delay, now)
	if entered {
		payer.spend(now)
		s.attempt.payer = payer
	}
	return entered
}

// Summon dials the operators to which a late read turns as its last resort. Those that have failed before are paid for
// from an allowance of their own, so that no mirror can use it up. They take their turns at random, so that no liar can
// either.
func (c *Connector) Summon(servers []*Server) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	for _, s := range shuffled(servers) {
		a := &s.attempt
		a.named = true
		if a.missed {
			c.enterPaying(s, 0, &c.summonses, now)
		} else {
			c.enter(s, 0, now)
		}
		a.named = a.phase == racing
	}
}

// reachOut dials an operator outside any race, if the winners of races keep failing. The nearest servers win every
// race. If those were liars, they could take turns to win and then hang up, and the Client would never connect to an
// honest operator.
func (c *Connector) reachOut(now time.Time) {
	if c.letDowns < letDownLimit {
		return
	}
	c.letDowns = 0
	for _, s := range shuffled(c.shard.Operators) {
		if !s.attempt.missed && (s.attempt.phase == racing || c.enter(s, 0, now)) {
			s.attempt.named = true
			return
		}
	}
}

// Revisit dials the servers that have failed, unless it has done so lately. It uses only half of the Client's limit on
// dials, and leaves the rest for dials that a request needs.
func (c *Connector) Revisit(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.revisited) < revisitEvery {
		return
	}
	c.revisited = now
	for _, s := range shuffled(c.shard.Servers) {
		if a := &s.attempt; a.missed && now.After(a.shunned) && c.dials.isAmple(now) {
			entered := c.enterPaying(s, 0, &c.dials, now)
			a.named = a.named || entered
		}
	}
}
