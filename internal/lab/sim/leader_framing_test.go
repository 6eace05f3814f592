package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// On a timely network, no honest leader may fall, whatever reports, rivals and births the liars send to whom.

const dutyGo = "order/duty.go"

var duties = []mutation{
	{"owing a birth that the leader may refuse", dutyGo, theAttack("ByShowingAnOldBirthToAllButTheLeader") + "/3", []string{"l.isNear(seat, life) && life+1 >= l.lives[seat]", "true"}},
	{"taking only the reports that it has heard", "order/leader.go", theAttack("ByKeepingTheLeaderOneRelayBehind"), []string{"r.heard == 0 && !l.session.Reached(l.dueAt(t, r.Report))", "r.heard == 0"}},
	{"owing a report before its turn", dutyGo, theAttack("ByShowingTheLeaderLargerRivals"), []string{"	return t[r.Seat()]", "	if l.session.Self != l.Leader() {\nreturn 0\n}\nreturn t[r.Seat()]"}},
	{"taking no more than is asked", dutyGo, theAttack("ByKeepingTheLeaderOneRelayBehind"), []string{"from = at - sess.Patience", "from = at"}},
	{"asking for relays only if one comes first", detoursGo, theAttack("ByBeatingEachRelayToTheLeader"), []string{"sess.Now < held.came+sess.RelayAfter/2", "sess.Now < held.came"}},
	{"timing the leader by receipts that have rivals", probesGo, theAttack("ByKeepingReceiptsOutOfTheLeadersRivals"), []string{" && !l.twoFaced.Has(r.Seat())", ""}},
}

// A cabal is four liars who try to depose the honest leader in seat 0. They say that they have heard everything, and join
// every complaint.
type cabal struct {
	*world
	next    [roster.MaxSeats]uint64 // the number of each liar's next report
	bundles []*wire.Bundle          // the last that the honest have sent
	// committing is called when an honest operator first votes to commit a block with a request to rejoin.
	committing func()
}

// frame plays a script while a claim is made every 100 ms, and demands that the first view outlasts it. A message takes
// between a half and one and a half of the latency.
func frame(t *testing.T, latency time.Duration, script func(c *cabal)) {
	attack(t, followers, func(w *world) {
		w.network.latency = latency
		c := &cabal{world: w, committing: func() {}}
		c.listen()
		c.beat()
		c.claim()
		w.pass(3 * time.Second)
		script(c)
		w.pass(time.Second)
	})
}

func (c *cabal) listen() {
	joined, accepting := map[cert.Entry]bool{}, uint64(0)
	c.adversary.eavesdrop = func(message wire.Message) {
		switch m := message.(type) {
		case *wire.NewView:
			c.violate("the liars have deposed an honest leader")
		case *wire.Bundle:
			c.bundles = append(c.bundles[max(len(c.bundles)-8, 0):], m)
		case *wire.Proposal:
			if accepting == 0 && slices.ContainsFunc(m.Block.Reports, func(r *wire.Report) bool { return len(r.Rejoins) > 0 }) {
				accepting = m.Block.Height
			}
		case *wire.Batch:
			for _, e := range m.Entries {
				if e.Kind == cert.KindComplaint && !joined[e] {
					joined[e] = true
					c.liarsSay(c.honest(), e)
				} else if e.Kind == cert.KindCommit && e.Number == accepting {
					accepting = 0
					c.committing()
				}
			}
		}
	}
}

func (c *cabal) beat() {
	for liar := range followers.Seats() {
		c.tell(c.honest(), liar, c.heartbeat())
	}
	c.after(100*ms, c.beat)
}

func (c *cabal) heartbeat() *wire.Heartbeat {
	c.adversary.numbers++
	p := &wire.Heartbeat{Run: 1, Serial: c.adversary.numbers, Live: true, Remembers: true, Roster: 1}
	for seat := range p.Heard {
		p.Heard[seat] = cert.LastLife.Start()
	}
	return p
}

func (c *cabal) claim() {
	c.submit(c.sign(c.coin(0), nil), setOf(oneOf(c.world, c.serving()...).seat))
	c.after(100*ms, c.claim)
}

// reports signs so many of a liar's reports, from its next on. The first few are as large as a report can be.
func (c *cabal) reports(liar, count, large int) *wire.Reports {
	m, entries := new(wire.Reports), []cert.Entry(nil)
	for i := range count {
		r := &wire.Report{Number: c.next[liar] + uint64(i)}
		if i < large {
			r.Receipts = make([]wire.Receipt, wire.MaxReceipts)
		}
		m.Reports, entries = append(m.Reports, r), append(entries, r.Entry())
	}
	batch := c.adversary.say(c.present(), liar, entries...)
	for i, r := range m.Reports {
		r.Member = batch.Signed(i).Member
	}
	return m
}

// show sends some followers one form of a liar's next reports at once, and the leader another after a delay.
func (c *cabal) show(liar int, to roster.Set, theirs, leaders *wire.Reports, delay time.Duration) {
	c.next[liar] += uint64(len(theirs.Reports))
	c.after(max(-delay, 0), func() { c.tell(to, liar, theirs) })
	if delay != never {
		c.after(max(delay, 0), func() { c.tell(setOf(0), liar, leaders) })
	}
}

// askToRejoin has a liar ask for its next life, and show the birth of an earlier one as that request is decided.
func (c *cabal) askToRejoin(liar int, back cert.Life, to roster.Set) {
	life, p := c.at(0).node.Stats().Lives[liar], c.heartbeat()
	p.Rejoin = c.request(c.cast.keys[liar], c.seatIn(liar), life)
	c.tell(c.honest(), liar, p)
	c.committing = func() {
		if born := life + 1 - back; back <= life && born.Start() >= c.next[liar] {
			c.tell(to, liar, c.birth(c.cast.keys[liar], c.seatIn(liar), born))
			c.next[liar] = born.Start() + 1
		}
	}
}

// The followers hear the birth of an old life just before a request moves the leader past that life.
func TestAttackByShowingAnOldBirthToAllButTheLeader(t *testing.T) {
	t.Parallel()
	for _, back := range []cert.Life{1, 2, 3} {
		t.Run(fmt.Sprint(back, " lives back"), func(t *testing.T) {
			frame(t, 20*ms, func(c *cabal) {
				for range back + 1 {
					c.askToRejoin(3, back, c.honest(0))
					c.pass(2 * time.Second)
				}
				c.assume(c.at(0).node.Stats().Lives[3] > back)
				if c.pass(c.limits.Patience << 3); c.at(1).node.Stats().Complaints > 0 {
					c.violate("a good leader has drawn complaints")
				}
			})
		})
	}
}

// The leader spends a seat's rate on large reports, while the followers have small rivals of those.
func TestAttackByShowingTheLeaderLargerRivals(t *testing.T) {
	frame(t, 20*ms, func(c *cabal) {
		for liar := range followers.Seats() {
			c.show(liar, c.honest(0), c.reports(liar, 600, 0), c.reports(liar, 600, 24), -300*ms)
			c.pass(2 * time.Second)
		}
		c.pass(3 * time.Second)
	})
}

// Each large report and its small rival have one header. If the leader took all the large ones, the followers' small ones would
// wait until their last resort.
func TestAttackByALongRunOfRivalsInOneBatch(t *testing.T) {
	frame(t, 20*ms, func(c *cabal) {
		for number := range uint64(130) {
			small, large := &wire.Report{Number: number}, &wire.Report{Number: number, Receipts: make([]wire.Receipt, wire.MaxReceipts)}
			both := c.adversary.say(c.present(), 12, small.Entry(), large.Entry())
			small.Member, large.Member = both.Signed(0).Member, both.Signed(1).Member
			c.show(12, c.honest(0), &wire.Reports{Reports: []*wire.Report{small}}, &wire.Reports{Reports: []*wire.Report{large}}, 0)
		}
		c.pass(11 * time.Second)
	})
}

// No leader can take these within the followers' last resort.
func TestAttackByALongRunOfLargeReports(t *testing.T) {
	frame(t, 20*ms, func(c *cabal) {
		m := c.reports(12, 130, 130)
		c.show(12, c.honest(0), m, m, 0)
		c.pass(10 * time.Second)
	})
}

// The leader gets the first of a long run of reports by a relay. If it might take them no faster than the followers
// hear them, it would stay that far behind.
func TestAttackByKeepingTheLeaderOneRelayBehind(t *testing.T) {
	frame(t, 60*ms, func(c *cabal) {
		c.show(3, c.honest(0), c.reports(3, 600, 0), nil, never)
		c.pass(5 * time.Second)
	})
}

// The leader is far from the rest. Each report reaches it from its author, just before the followers' relays do.
func TestAttackByBeatingEachRelayToTheLeader(t *testing.T) {
	const distance = 60 * ms
	frame(t, 4*ms, func(c *cabal) {
		c.network.drops = func(from, to *machine, m wire.Message) bool {
			isFar := from.seat == 0 || to.seat == 0
			if isFar {
				to.turn(distance, func() { to.receive(from.seat, m, false) })
			}
			return isFar
		}
		for range 200 {
			m := c.reports(3, 1, 0)
			c.show(3, c.honest(0), m, m, c.limits.RelayAfter+distance-5*ms)
			c.pass(30 * ms)
		}
	})
}

// Each liar picks its moves at random.
func TestAttackWithAnyReportsRivalsAndBirths(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{10 * ms, 30 * ms, 50 * ms} {
		t.Run(latency.String(), func(t *testing.T) {
			frame(t, latency, func(c *cabal) {
				for liar := range followers.Seats() {
					c.scheme(liar)
				}
				c.pass(20 * time.Second)
			})
		})
	}
}

// scheme has a liar make one move after another.
func (c *cabal) scheme(liar int) {
	to, lasts := c.honest(0)&^oneOf(c.world, 0, 0, c.someSeats()), 500*ms+c.upTo(3*time.Second)
	delay := oneOf(c.world, never, 0, c.upTo(300*ms), -c.upTo(300*ms), c.limits.RelayAfter)
	switch c.IntN(4) {
	case 0:
		c.askToRejoin(liar, cert.Life(c.IntN(4)), oneOf(c.world, to, to, setOf(0)))
	case 1:
		count := 1 + c.IntN(400)
		c.show(liar, to, c.reports(liar, count, oneOf(c.world, 0, 0, 4)), c.reports(liar, count, c.IntN(24)), delay)
	case 2:
		c.stream(liar, to, c.now+lasts, delay, false)
	case 3:
		c.stream(liar, to, c.now+lasts, delay, true)
	}
	c.after(lasts, func() { c.scheme(liar) })
}

// stream has a liar send a report every 30 ms, with good receipts for the honest seats' bundles. The leader is sent either
// the same, or a rival with no receipts.
func (c *cabal) stream(liar int, to roster.Set, until, delay time.Duration, rivals bool) {
	theirs := c.report(c.present(), liar, vouch(c.next[liar], c.bundles...))
	leaders := theirs
	if rivals {
		leaders = c.reports(liar, 1, 0)
	}
	c.show(liar, to, theirs, leaders, delay)
	if c.now+30*ms < until {
		c.after(30*ms, func() { c.stream(liar, to, until, delay, rivals) })
	}
}

// The liars give the followers prompt receipts, and the leader rivals without those. One honest operator is slow, so the
// leader seems to hold back each claim's ninth receipt.
func TestAttackByKeepingReceiptsOutOfTheLeadersRivals(t *testing.T) {
	frame(t, 20*ms, func(c *cabal) {
		c.network.drops = func(from, to *machine, m wire.Message) bool {
			if to.seat == 8 && is[*wire.Bundle](m) {
				to.turn(250*ms, func() { to.receive(from.seat, m, true) })
				return true
			}
			return false
		}
		for liar := range followers.Seats() {
			c.stream(liar, c.honest(0), c.now+8*time.Second, 0, true)
		}
		c.pass(8 * time.Second)
	})
}
