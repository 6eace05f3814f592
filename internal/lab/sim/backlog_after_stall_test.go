package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// In these rushes every claim goes to five seats, and waits there. A backlog must drain with nothing refused, and without being bundled
// several times. See journal/a-backlog-waits.md.

// askInTurn hands a claim to five seats, as the Go client does: a newcomer to the nearest, and a wary client to the nearest and then at random.
func (c *claimant) askInTurn() {
	if c.done || c.asked.Len() == 5 {
		return
	}
	left := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return c.asked.Has(m.seat) })
	home, m := c.seats[0].seat, oneOf(c.world, left...)
	if c.isNew() || c.asked == 0 {
		m = slices.MinFunc(left, func(a, b *machine) int {
			return int(c.cities.RoundTrip(home, a.seat, true) - c.cities.RoundTrip(home, b.seat, true))
		})
	}
	roundTrip := c.cities.RoundTrip(home, m.seat, true)
	waiter := admission.Waiter{Client: &stay{c}, Manner: admission.Manner{Holders: c.asked, Patient: true}}
	if c.asked = c.asked.With(m.seat); !m.lies {
		c.carry(m, roundTrip/2, weight*1000, func() { m.node.Submit(waiter, []seal.Envelope{c.envelope}, nil) })
	}
	c.after(min(max(roundTrip+30*ms, 60*ms), 120*ms), c.askInTurn)
}

// A stay is a patient claimant at one seat. It does not come back after a refusal.
type stay struct{ *claimant }

func (s *stay) Source() admission.Source { return s.rests }

func (s *stay) Send(message wire.Message) {
	if is[*wire.Outcome](message) && !s.done {
		s.done, s.took = true, s.now-s.sent
	}
}

// playPatientRush has links that carry three times what the rush needs, so that the lanes are the limit.
func playPatientRush(t *testing.T, liars roster.Set, script func(r *rush)) {
	playRushIn(t, usual(13, liars), (*adversary).silence, func(r *rush) {
		r.patient = true
		for seat := range r.link {
			r.link[seat] = 3 * linkBytes
		}
		r.pass(time.Second)
		script(r)
	})
}

// mustDrain demands that every claim until some time from now is answered within a limit, is never refused, and is bundled 1.2 times at most.
func (r *rush) mustDrain(span, limit time.Duration) {
	r.pass(span)
	to := r.now
	r.pass(3 * time.Second)
	var bundled, refused uint64
	for _, m := range r.serving() {
		stats := m.node.Stats()
		bundled, refused = bundled+stats.Bundled, refused+stats.Refused
	}
	p99, unanswered := r.outcome(0, to)
	each := float64(bundled) / float64(len(r.claims))
	if r.t.Logf("a p99 of %v, and %.2f bundles for each claim", p99, each); p99 > limit || unanswered > 0 || refused > 0 || each > 1.2 {
		r.violate("%.1f%% had no answer, the rest took %v, %d were refused, and each was bundled %.2f times", 100*unanswered, p99, refused, each)
	}
}

// Nothing passes between operators for 4 s, so the whole backlog waits for admission, and all of them go on at the same moment.
func TestRushDrainsAfterAStall(t *testing.T) {
	playPatientRush(t, followers, func(r *rush) {
		carry, until := r.network.drops, r.now+4*time.Second
		r.network.drops = func(from, to *machine, m wire.Message) bool {
			if r.now >= until || !is[*wire.Bundle](m) {
				return carry(from, to, m)
			}
			r.after(until-r.now, func() { carry(from, to, m) })
			return true
		}
		r.mustDrain(12*time.Second, 6*time.Second)
	})
}

// Each seat's bundles wait for a time of their own at each peer's busy loop, which swings by more than a client's pause between two seats.
func TestRushIsNotBundledTwiceWhileBundlesAreLate(t *testing.T) {
	playPatientRush(t, setOf(1, 2, 3, 4), func(r *rush) {
		type copyOf struct {
			wire.BundleKey
			peer int
		}
		carry, dice, waited := r.network.drops, rand.New(rand.NewPCG(1, 2)), map[copyOf]time.Duration{}
		var late, leaves [roster.MaxSeats][roster.MaxSeats]time.Duration
		r.network.drops = func(from, to *machine, message wire.Message) bool {
			switch m := message.(type) {
			case *wire.Got: // A peer says how long its loop has taken, so that the feed does not take it for a full link.
				got := *m
				got.Held += uint16(waited[copyOf{m.Key, from.seat}].Milliseconds())
				return carry(from, to, &got)
			case *wire.Bundle:
				late, leaves := &late[from.seat][to.seat], &leaves[from.seat][to.seat]
				*late = min(max(*late+time.Duration(dice.IntN(61)-30)*ms, 100*ms), 400*ms)
				*leaves = max(*leaves, r.now+*late)
				waited[copyOf{m.Key(), to.seat}] = *leaves - r.now
				r.after(*leaves-r.now, func() { carry(from, to, m) })
				return true
			}
			return carry(from, to, message)
		}
		r.mustDrain(6*time.Second, 3*time.Second)
	})
}
