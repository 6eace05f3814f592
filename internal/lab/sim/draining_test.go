package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/desk"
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
	waiter := desk.Waiter{Client: &stay{c}, Manner: desk.Manner{Holders: c.asked, Patient: true}}
	if c.asked = c.asked.With(m.seat); !m.lies {
		c.carry(m, roundTrip/2, weight*1000, func() { m.node.Submit(waiter, []seal.Envelope{c.envelope}, nil) })
	}
	c.after(min(max(roundTrip+30*ms, 60*ms), 120*ms), c.askInTurn)
}

// A stay is a patient claimant at one seat. It does not come back after a refusal.
type stay struct{ *claimant }

func (s *stay) Source() desk.Source { return s.rests }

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
	r.pass(2 * time.Second)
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

// Nothing passes between operators for 4 s, so the whole backlog waits at the desks, and all of them go on at the same moment.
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
