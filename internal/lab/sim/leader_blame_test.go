package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// These scenarios are about when a leader falls: soon if another would do better, and otherwise not at all.

func (r *rush) mustStayInView(view uint64) {
	if got := r.at(11).status().View; got != view {
		r.violate("the view is %d, and should be %d", got, view)
	}
}

// Four operators are silent, and the ninth is unheard for two seconds at a time, as TCP makes it on a lossy link.
func TestNoLeaderIsBlamedForANinthOperatorThatStutters(t *testing.T) {
	playRush(t, followers, func(r *rush) {
		r.rate = landrush / 25
		for range 4 {
			r.pass(time.Second)
			r.at(5).pausedUntil = r.now + 2*time.Second
			r.pass(2 * time.Second)
		}
		r.mustAnswer(2*time.Second, 2*time.Second)
		r.mustStayInView(0)
	})
}

// Every quorum needs one operator, which is slow in one of several ways. The liars vote for nothing, but look well,
// claim to have heard everything and complain of every leader. No successor would decide anything sooner.
func TestNoLeaderIsBlamedForANinthOperatorThatIsSlow(t *testing.T) {
	t.Parallel()
	const slow = 11
	for name, harm := range map[string]func(r *rush){
		"its votes are late": func(r *rush) {
			r.hinder(1500*ms, func(from, _ *machine, m wire.Message) bool { return from.seat == slow && is[*wire.Batch](m) })
		},
		"it stutters": func(r *rush) {
			for i := range 4 {
				r.after(time.Duration(3*i)*time.Second, func() { r.at(slow).pausedUntil = r.now + 2500*ms })
			}
			r.after(0, func() { r.liarsSay(r.honest(), cert.Entry{Kind: cert.KindComplaint}) })
			r.patient = true // Claimants who will not wait are refused meanwhile, whoever leads.
			r.mustAnswer(12*time.Second, 10*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			race(t, followers, func(_ *rush, _, _ *machine, m wire.Message) time.Duration {
				if is[*wire.Batch](m) || is[*wire.Reports](m) {
					return never
				}
				return 0
			}, func(r *rush) {
				r.rate = landrush / 25
				harm(r)
				r.liarsSay(r.honest(), cert.Entry{Kind: cert.KindComplaint})
				r.mustAnswer(4*time.Second, 8*time.Second)
				r.mustStayInView(0)
			})
		})
	}
}

// The leader proposes nothing, and from the same moment no liar helps. They all look well, and would stall in their turn.
func TestARunOfIdleSuccessorsCostsOneChangeOfView(t *testing.T) {
	t.Parallel()
	for _, liars := range []roster.Set{setOf(0, 1, 2, 3), setOf(0, 1, 2, 12), setOf(0, 1, 6, 9)} {
		t.Run(fmt.Sprintf("%013b", liars), func(t *testing.T) {
			race(t, liars, func(_ *rush, _, _ *machine, m wire.Message) time.Duration {
				if is[*wire.Heartbeat](m) || is[*wire.Progress](m) {
					return 0
				}
				return never
			}, func(r *rush) {
				r.rate = landrush
				r.mustAnswer(2*time.Second, 2*time.Second)
				if changes := r.at(11).node.Stats().Views; changes != 1 {
					r.violate("the view has changed %d times", changes)
				}
			})
		})
	}
}

func TestADeadLeaderAndItsDeadSuccessorCostOneWait(t *testing.T) {
	playRush(t, 0, func(r *rush) {
		r.rate, r.avoided = landrush/5, setOf(0, 1)
		r.pass(2 * time.Second)
		r.at(0).switchOff()
		r.at(1).switchOff()
		r.mustAnswer(time.Second, 1500*ms)
		r.mustStayInView(2)
	})
}

// Operators that are at rest send few heartbeats, which must not pass for a network that no leader could help.
func TestALeaderThatStallsARegistryAtRestFallsAsSoon(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < time.Second; delay += 250 * ms {
		t.Run(delay.String(), func(t *testing.T) {
			s := usual(7, setOf(5, 6))
			s.rules.RejoinCheckpoints = 2
			play(t, s, func(w *world) {
				w.adversary.silence()
				w.await(w.absent)
				w.pass(8*time.Second + delay)
				w.drop(func(from, _ *machine, m wire.Message) bool { return from.seat == 0 && is[*wire.Proposal](m) })
				w.submit(w.sign("a.ark", nil), setOf(1))
				w.inTime(2*time.Second, "the change of view", func() {
					w.until(func() bool { return w.at(1).status().View > 0 })
				})
			})
		})
	}
}

// The leader gives two operators a false chain, and the liars cast no other vote. The other seven
// are shown everything in good time, and would decide nothing by themselves.
func TestAttackByDeceivingTwoOperators(t *testing.T) {
	t.Parallel()
	for name, signed := range map[string]bool{"unsigned": false, "signed": true} {
		t.Run(name, func(t *testing.T) {
			deceived := setOf(7, 8)
			var chain falseChain
			race(t, leaders, func(r *rush, from, to *machine, m wire.Message) time.Duration {
				p, isProposal := m.(*wire.Proposal)
				switch {
				case from.status().View > 0:
				case isProposal && deceived.Has(to.seat):
					b := chain.rivalOf(p.Block)
					if r.tell(setOf(to.seat), 0, &wire.Proposal{Block: b}); signed {
						r.tell(setOf(to.seat), 0, r.leadersPrepare(b))
					}
					return never
				case isProposal:
					r.tell(setOf(to.seat), 0, r.leadersPrepare(p.Block))
				case says(m, cert.KindPrepare) || says(m, cert.KindCommit):
					return never
				}
				return 0
			}, func(r *rush) { r.mustAnswer(4*time.Second, 1400*ms) })
		})
	}
}

// A falseChain keeps one block behind the true one, so it shows every report nearly as soon.
type falseChain struct{ last, lastTrue *wire.Block }

// rivalOf returns the false block at the height of a true one.
func (c *falseChain) rivalOf(b *wire.Block) *wire.Block {
	switch {
	case c.last == nil:
		c.last = &wire.Block{Height: b.Height, Parent: b.Parent, Next: b.Next}
		for _, r := range b.Reports {
			c.last.Next[r.Seat()]--
		}
	case c.last.Height < b.Height:
		before := c.lastTrue
		c.last = &wire.Block{Height: b.Height, Parent: c.last.Digest(), Next: before.Next, Reports: before.Reports}
	}
	c.lastTrue = b
	return c.last
}
