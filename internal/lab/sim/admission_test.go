package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// In the first of these rushes claims are late although nothing is queued, and none may be refused. In the rest a link is full, and the
// seats must find that out before its queue is long. See journal/admission.md.

// hinder makes some messages late.
func (r *rush) hinder(late time.Duration, which func(from, to *machine, m wire.Message) bool) {
	carry := r.network.drops
	r.network.drops = func(from, to *machine, m wire.Message) bool {
		if !which(from, to, m) {
			return carry(from, to, m)
		}
		r.after(late, func() { carry(from, to, m) })
		return true
	}
}

// mustAnswer demands that nearly all the claims of some time from now are answered, and within a limit.
func (r *rush) mustAnswer(span, limit time.Duration) {
	from := r.now
	r.pass(span + limit)
	if p99, unanswered := r.outcome(from, from+span); p99 > limit || unanswered > 0.005 {
		r.violate("%.1f%% of the claims had no answer, and the rest took %v", 100*unanswered, p99)
	}
}

// dally has the leader of the first view hold each block back, while the four seats nearest to it are silent.
func dally(t *testing.T, late time.Duration, script func(r *rush)) {
	playRush(t, setOf(1, 2, 3, 4), func(r *rush) {
		r.hinder(late, func(from, _ *machine, m wire.Message) bool { return from.seat == 0 && is[*wire.Proposal](m) })
		r.pass(2 * time.Second)
		script(r)
	})
}

// The leader is nearly as late as it may be.
func TestRushBesideALeaderThatDallies(t *testing.T) {
	dally(t, 90*ms, func(r *rush) {
		r.mustAnswer(6*time.Second, 1200*ms)
		r.mustStayInView(0)
	})
}

// The claims that meet the change of view wait a round trip longer.
func TestRushBesideALeaderThatDalliesUntilItFalls(t *testing.T) {
	dally(t, 200*ms, func(r *rush) {
		r.mustAnswer(3*time.Second, 1650*ms)
		r.mustStayInView(5)
		r.mustAnswer(2*time.Second, 1200*ms)
	})
}

// Every leader's blocks are late, so no change of view would help.
func TestRushWhileEveryLeadersBlocksAreLate(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "slow-blocks-depose-leaders", "the rest took")
	playRush(t, setOf(1, 2, 3, 4), func(r *rush) {
		r.hinder(200*ms, func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
		r.pass(2 * time.Second)
		r.mustAnswer(6*time.Second, 1450*ms)
	})
}

// The darling joins the others' complaints, so the leader falls, and its three fellows are passed over.
func TestRushBesideALeaderWithOneDarling(t *testing.T) {
	rushBesideDarlings(t, setOf(9), 4)
}

// Too few complain to depose this leader.
func TestRushBesideALeaderWithThreeDarlings(t *testing.T) {
	rushBesideDarlings(t, setOf(9, 10, 11), 0)
}

// rushBesideDarlings has the leader keep some operators content, and the others get its blocks from those. A liar poses as an operator with a long
// queue, and another has every block wait for a round of proofs. So claims are as late as liars can make them, and still nothing is queued.
func rushBesideDarlings(t *testing.T, darlings roster.Set, lastView uint64) {
	race(t, setOf(0, 1, 2, 3), func(_ *rush, from, to *machine, m wire.Message) time.Duration {
		switch {
		case is[*wire.Proposal](m) && darlings.Has(to.seat):
			return 60 * ms
		case is[*wire.Reports](m) && from.seat == 3:
			return time.Second
		case is[*wire.Proposal](m):
			return 550 * ms
		case is[*wire.Reports](m) || is[*wire.Paths](m) || is[*wire.Batch](m) && from.seat != 0:
			return never
		}
		return 0
	}, func(r *rush) {
		carry := r.network.drops
		r.network.drops = func(from, to *machine, m wire.Message) bool {
			return to.lies && is[*wire.Bundle](m) && to.seat != 3 || carry(from, to, m)
		}
		r.hinder(time.Second, func(_, to *machine, m wire.Message) bool { return to.seat == 3 && is[*wire.Bundle](m) })
		misdealt := []seal.Envelope{r.misdeal(r.sign("void.ark", nil))}
		var cheat func()
		cheat = func() {
			r.tell(r.honest(), 1, &wire.Bundle{Seat: 1, Number: uint64(r.now), Envelopes: misdealt})
			r.after(100*ms, cheat)
		}
		cheat()
		r.rate = landrush
		r.pass(4 * time.Second)
		r.mustAnswer(6*time.Second, 2*time.Second)
		r.assume(r.at(4).status().View == lastView)
	})
}

// Every quorum needs an operator that is 300 ms farther there and back than any place on earth.
func TestRushBesideADistantOperator(t *testing.T) {
	playRush(t, followers, func(r *rush) {
		r.hinder(150*ms, func(from, to *machine, _ wire.Message) bool { return from.seat == 8 || to.seat == 8 })
		r.pass(2 * time.Second)
		r.mustAnswer(6*time.Second, 3*time.Second)
	})
}

// The same with 400 ms, at which claims take longer than FinishWithin allows for.
func TestRushBesideAMoreDistantOperator(t *testing.T) {
	rushBesideAMoreDistantOperator(t, usual(13, followers))
}

func TestRushInNarrowerLanesBesideAMoreDistantOperator(t *testing.T) {
	rushBesideAMoreDistantOperator(t, withNarrowLanes(followers))
}

func rushBesideAMoreDistantOperator(t *testing.T, s setting) {
	playRushIn(t, s, (*adversary).silence, func(r *rush) {
		r.hinder(200*ms, func(from, to *machine, _ wire.Message) bool { return from.seat == 8 || to.seat == 8 })
		r.pass(4 * time.Second)
		r.mustAnswer(6*time.Second, 2200*ms)
	})
}

// The route to a needed operator grows 300 ms longer while the rush is under way, after the seats have learnt its distance.
func TestRushWhileARouteGrowsLonger(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "longer-route-passes-for-a-queue", "of the claims had no answer")
	playRush(t, followers, func(r *rush) {
		r.pass(time.Second)
		r.hinder(150*ms, func(from, to *machine, _ wire.Message) bool { return from.seat == 8 || to.seat == 8 })
		r.pass(2 * time.Second)
		r.mustAnswer(6*time.Second, 3*time.Second)
	})
}

// Each of four liars in a row opens its view, and proposes nothing more. Three give no receipts. The fourth gives them late, so as to pass for
// an honest operator with a long queue.
func TestRushWhileFourLeadersFall(t *testing.T) {
	race(t, setOf(0, 1, 2, 3), func(_ *rush, from, _ *machine, m wire.Message) time.Duration {
		if is[*wire.Reports](m) && from.seat == 3 {
			return time.Second
		}
		if p, ok := m.(*wire.Proposal); ok && len(p.Opening) == 0 || is[*wire.Reports](m) || says(m, cert.KindWinners) {
			return never
		}
		return 0
	}, func(r *rush) {
		r.rate = landrush
		r.mustAnswer(6*time.Second, 4500*ms)
	})
}

// mustKeepQueuesShort halves one honest operator's link, and demands that its queue is mostly within a limit once the seats have had time to notice.
func (r *rush) mustKeepQueuesShort(limit time.Duration) {
	r.pass(2 * time.Second)
	r.link[8] = linkBytes / 2
	r.pass(2 * time.Second)
	var queues []time.Duration
	before := r.saved()
	for range 80 {
		r.pass(100 * ms)
		queues = append(queues, max(r.busyTill[8]-r.now, 0))
	}
	slices.Sort(queues)
	perSecond := (r.saved() - before) * weight / 8
	if r.t.Logf("queues of %v and %v, and %d claims a second", queues[40], queues[72], perSecond); queues[40] > limit || perSecond < 5000 {
		r.violate("the queue was %v, and %d claims were saved in a second", queues[40], perSecond)
	}
}

// Updates and lookups wait in that queue too.
func TestRushKeepsTheQueueOnAFullLinkShort(t *testing.T) {
	playRush(t, followers, func(r *rush) { r.mustKeepQueuesShort(160 * ms) })
}

// The liars give every receipt and endorsement at once, so only the log waits for the slow operator.
func TestRushBesideASlowOperatorThatOnlyTheVotesNeed(t *testing.T) {
	playRush(t, followers, func(r *rush) {
		r.flatter()
		r.endorseAll(followers)
		r.mustKeepQueuesShort(time.Second)
	})
}

// endorseAll has the liars endorse whatever an honest operator does.
func (r *rush) endorseAll(liars roster.Set) {
	eavesdrop, said := r.adversary.eavesdrop, map[cert.Entry]bool{}
	r.adversary.eavesdrop = func(m wire.Message) {
		eavesdrop(m)
		if b, ok := m.(*wire.Batch); ok && !liars.Has(b.Header.Seat) {
			for _, e := range b.Entries {
				if (e.Kind == cert.KindWinners || e.Kind == cert.KindCheckpoint) && !said[e] {
					said[e] = true
					r.after(0, func() { r.liarsSay(r.honest(), e) })
				}
			}
		}
	}
}
