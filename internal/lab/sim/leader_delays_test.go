package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// never stands for a message that is not sent at all.
const never = time.Hour

// race plays a light rush across the world, beside liars whose machines run, and whose messages to the honest are as late as hold says.
// The liars pass no block on, claim to have heard nothing while one of them leads and everything otherwise, and join each complaint
// of an honest leader.
func race(t *testing.T, liars roster.Set, hold func(r *rush, from, to *machine, m wire.Message) time.Duration, script func(r *rush)) {
	playRushAmong(t, liars, func(*adversary) {}, func(r *rush) {
		r.rate, r.avoided = landrush/5, liars
		carry, since := r.network.drops, r.now+2*time.Second
		r.network.drops = func(from, to *machine, m wire.Message) bool {
			if r.now < since || !from.lies || to.lies {
				return carry(from, to, m)
			}
			late := hold(r, from, to, m)
			if m = r.pose(m, liars.Has(from.status().Leader)); m != nil && late != never {
				r.after(late, func() { carry(from, to, m) })
			}
			return true
		}
		r.adversary.eavesdrop = func(m wire.Message) {
			if b, ok := m.(*wire.Batch); ok && !liars.Has(b.Header.Seat) && !liars.Has(r.serving()[0].status().Leader) {
				for _, e := range b.Entries {
					if e.Kind == cert.KindComplaint {
						r.after(0, func() { r.liarsSay(r.honest(), e) })
					}
				}
			}
		}
		r.pass(2 * time.Second)
		script(r)
	})
}

func (r *rush) pose(message wire.Message, leading bool) wire.Message {
	var heard [roster.MaxSeats]uint64
	for seat := range heard {
		if !leading {
			heard[seat] = 1 << 40
		}
	}
	switch m := message.(type) {
	case *wire.Passed, *wire.Blocks, *wire.Shares:
		return nil
	case *wire.Progress:
		return &wire.Progress{Epoch: m.Epoch, Heard: heard}
	case *wire.Heartbeat:
		posed := *m
		posed.Heard = heard
		return &posed
	}
	return message
}

// mustTake demands that the claims of the next ten seconds are all answered within a time.
func (r *rush) mustTake(limit time.Duration) {
	from := r.now
	r.pass(13 * time.Second)
	p99, unanswered := r.outcome(from, from+10*time.Second)
	if r.t.Logf("p99 %v in view %d", p99, r.serving()[0].status().View); p99 > limit || unanswered > 0 {
		r.violate("%.0f%% of the claims had no answer, and the rest took %v", 100*unanswered, p99)
	}
}

func blocksTo(seats roster.Set, late time.Duration) func(*rush, *machine, *machine, wire.Message) time.Duration {
	return func(_ *rush, _, to *machine, m wire.Message) time.Duration {
		if is[*wire.Proposal](m) && seats.Has(to.seat) {
			return late
		}
		return 0
	}
}

// Each block is decided well within Patience, so only the race can tell.
func TestAttackByDallyingWithinPatience(t *testing.T) {
	race(t, leaders, blocksTo(roster.Size(13).All(), 550*ms), func(r *rush) {
		if r.pass(4 * time.Second); r.serving()[0].status().View != 1 {
			r.violate("the view is %d", r.serving()[0].status().View)
		}
		r.mustTake(900 * ms)
	})
}

// Each block is shown within the race's slack, so only the probes can tell.
func TestAttackByDallyingWithinTheRace(t *testing.T) {
	race(t, leaders, blocksTo(roster.Size(13).All(), 170*ms), func(r *rush) {
		r.rate = landrush
		if r.pass(5 * time.Second); r.serving()[0].status().View != 1 {
			r.violate("the view is %d", r.serving()[0].status().View)
		}
	})
}

// The leader may fall or stay, but the claims must not wait for it.
func TestAttackByDallyingToAllButOne(t *testing.T) {
	race(t, leaders, blocksTo(roster.Size(13).All().Without(1), 700*ms), func(r *rush) {
		r.pass(4 * time.Second)
		r.mustTake(900 * ms)
	})
}

// It takes a majority of complaints to end a view, so the leader keeps three honest operators content.
func TestAttackByDallyingToAllButThree(t *testing.T) {
	race(t, leaders, blocksTo(roster.Size(13).All()&^setOf(1, 2, 4), 700*ms), func(r *rush) {
		r.pass(4 * time.Second)
		r.mustTake(900 * ms)
		r.assume(r.serving()[0].status().View == 0)
	})
}

// Those could pass on no block, if they lacked the leader's word for it.
func TestAttackByKeepingTheLeadersPrepareFromThoseWhoAreContent(t *testing.T) {
	darlings := setOf(1, 2, 4)
	race(t, leaders, func(r *rush, from, to *machine, m wire.Message) time.Duration {
		if from.seat == 0 && darlings.Has(to.seat) && says(m, cert.KindPrepare) {
			return never
		}
		return blocksTo(r.size.All()&^darlings, 700*ms)(r, from, to, m)
	}, func(r *rush) {
		r.pass(4 * time.Second)
		r.mustTake(900 * ms)
	})
}

// Those who are sent no block at all must go on asking for them, however well their peers supply them.
func TestAttackByShunningForMinutes(t *testing.T) {
	race(t, leaders, blocksTo(setOf(7, 8, 10, 11), never), func(r *rush) {
		r.rate = landrush / 250
		r.pass(4 * time.Second)
		var fetched time.Duration
		eavesdrop := r.adversary.eavesdrop
		r.adversary.eavesdrop = func(m wire.Message) {
			if eavesdrop(m); is[*wire.WantBlocks](m) {
				fetched = r.now
			}
		}
		if r.pass(3 * time.Minute); fetched != 0 {
			r.violate("an operator had to fetch a decided block at %v", fetched)
		}
	})
}

// The liars' reports reach everybody but the leader, which then has them only by a relay.
func TestAttackByFramingALeaderWithReportsThatBypassIt(t *testing.T) {
	t.Parallel()
	for _, liars := range []roster.Set{followers, setOf(1, 2, 3, 4), setOf(9, 10, 11, 12)} {
		t.Run("", func(t *testing.T) {
			race(t, liars, func(_ *rush, _, to *machine, m wire.Message) time.Duration {
				if is[*wire.Reports](m) && to.seat == to.status().Leader {
					return never
				}
				return 0
			}, func(r *rush) {
				r.mustTake(900 * ms)
				for _, m := range r.serving() {
					if complaints := m.node.Stats().Complaints; complaints > 0 {
						r.violate("%v has complained of a good leader", m)
					}
				}
			})
		})
	}
}

// Each of four liars in a row opens its view, and proposes nothing more.
func TestAttackByFourLeadersWhoStallInTurn(t *testing.T) {
	race(t, setOf(0, 1, 2, 3), func(_ *rush, _, _ *machine, m wire.Message) time.Duration {
		if p, ok := m.(*wire.Proposal); ok && len(p.Opening) == 0 {
			return never
		}
		return 0
	}, func(r *rush) {
		from := r.now
		r.pass(8 * time.Second)
		if p99, _ := r.outcome(from, from+4*time.Second); p99 > 4*time.Second {
			r.violate("claims took %v", p99)
		}
		if view := r.serving()[0].status().View; view != 4 {
			r.violate("the view is %d", view)
		}
	})
}

// No block reaches anybody. An operator that asked its peers for blocks all the same would fill a link that may be the cause.
func TestNobodyAsksForBlocksFromPeersThatAreNoBetterOff(t *testing.T) {
	attack(t, 0, func(w *world) {
		w.drop(func(from, _ *machine, m wire.Message) bool {
			if p, ok := m.(*wire.Progress); ok && p.Wants != 0 && from.seat != from.status().Leader {
				w.violate("%v asks %013b for blocks", from, p.Wants)
			}
			return from.seat == 0 && is[*wire.Proposal](m)
		})
		w.mustWin(w.insist(w.sign("a.ark", nil)))
		w.assume(w.at(1).status().View == 1)
	})
}
