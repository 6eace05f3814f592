package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// endEpochs has the liars lead, give no receipts, and leave one honest operator's reports out, so that nothing becomes due. As each epoch
// begins one of them asks to rejoin, which stops early endorsements. The leader lets the epoch end just before it would be deposed. It
// leads the next one too, in which no report has been waiting. The network is timely, and no honest operator fails.
//
// If they strand that operator too, they keep the epoch's last block from it. Until it has resumed, only eight can complain.
func endEpochs(t *testing.T, latency time.Duration, strand bool) {
	// The first is just within what the race allows a leader, and the second just within the patience.
	for _, lasting := range []time.Duration{1400 * ms, 1750 * ms} {
		t.Run(lasting.String(), func(t *testing.T) {
			underEachWait(t, func(t *testing.T, rules roster.Rules) { endEpochsAfter(t, rules, lasting, latency, strand) })
		})
	}
}

// underEachWait runs a test under the default rules, which let liars end only two epochs in a row, and under those that let them end most.
func underEachWait(t *testing.T, test func(*testing.T, roster.Rules)) {
	shortest := roster.DefaultRules()
	shortest.RejoinCheckpoints = 1
	t.Run("under the default rules", func(t *testing.T) { test(t, roster.DefaultRules()) })
	t.Run("with the shortest wait", func(t *testing.T) { test(t, shortest) })
}

func endEpochsAfter(t *testing.T, rules roster.Rules, lasting, latency time.Duration, strand bool) {
	s := usual(13, leaders)
	s.rules = rules
	play(t, s, func(w *world) {
		w.limits.Settle = time.Hour // for the liars' machines, so that they never complain
		for liar := range leaders.Seats() {
			w.machines[liar].start()
		}
		w.limits = s.limits
		w.await(w.absent)
		owned, victim, leader, prompt := w.claimed("owned.ark"), w.at(12), w.machines[0], setOf(4, 5, 7, 8, 10, 11)
		seats := slices.Collect(leaders.Seats())
		w.pass(2 * time.Second)
		w.network.latency = latency
		requests := map[uint64]*wire.Rejoin{}
		var withheld []*wire.Report
		var epoch uint64
		joined := w.now - 1500*ms
		ending := func() bool { return leader.status().Epoch == epoch && w.now > joined+lasting-7*latency }
		var watch func()
		watch = func() {
			if s := victim.status(); s.State == wire.Live && s.Epoch != epoch {
				epoch, joined = s.Epoch, w.now
			}
			if s := w.at(4).status(); s.State == wire.Live {
				leader = w.machines[s.Leader]
			}
			if ending() && len(withheld) > 0 {
				m := &wire.Reports{Reports: withheld}
				withheld = nil
				leader.turn(0, func() { leader.receive(victim.seat, m, false) })
			}
			w.after(10*ms, watch)
		}
		watch()
		w.network.drops = func(from, to *machine, message wire.Message) bool {
			switch m := message.(type) {
			case *wire.Pulse:
				if from.lies && m.Live && requests[m.Epoch] == nil {
					r := &wire.Rejoin{Epoch: m.Epoch, Seat: seats[len(requests)%len(seats)]}
					r.Signature, requests[m.Epoch] = w.cast.keys[r.Seat].Sign(r.Message(w.cast.id, 0)), r
				}
				if r := requests[m.Epoch]; r != nil && r.Seat == from.seat {
					m.Rejoin = r
				}
				return false
			case *wire.Bundle:
				return to.lies
			case *wire.Reports:
				if to != leader || !to.lies {
					break
				}
				passed := new(wire.Reports)
				for _, r := range m.Reports {
					switch {
					case r.Seat() == victim.seat:
					case r.Done && !prompt.Has(r.Seat()):
						withheld = append(withheld, r)
					default:
						passed.Reports = append(passed.Reports, r)
					}
				}
				to.turn(20*ms, func() { to.receive(from.seat, passed, false) })
				return true
			}
			return strand && from.lies && to == victim && ending()
		}
		w.until(func() bool { return victim.node.Stats().Closing })
		began := w.now
		claim, update := w.insistAt(w.sign("a.ark", nil), w.honest()), &client{outcome: owned}
		if strand { // Otherwise it may be endorsed early before this script has the epoch closing, which then cannot end.
			update = w.insistAt(w.sign(owned.Name, owned), w.honest())
		}
		var updated time.Duration
		for claim.outcome == nil && w.now < began+patience {
			if w.pass(50 * ms); update.outcome == nil {
				updated = w.now - began
			}
		}
		if w.now > began+4*time.Second { // That is one bad leader, and one end of an epoch.
			w.violate("by ending %d epochs the liars have held up a claim for %v, and an update for %v", len(requests), w.now-began, updated)
		}
	})
}

func TestAttackByEndingEpochsToKeepTheLead(t *testing.T) { endEpochs(t, 20*ms, false) }

func TestAttackByEndingEpochsWithoutOneOperator(t *testing.T) { endEpochs(t, 20*ms, true) }

func TestAttackByEndingEpochsWithoutADistantOperator(t *testing.T) {
	endEpochs(t, 120*ms, true)
}

// The liars do not lead. They give no receipts, and spend all their rejoins as quickly as they can.
func TestAttackByEndingEpochsInQuickSuccession(t *testing.T) { underEachWait(t, endEpochsQuickly) }

func endEpochsQuickly(t *testing.T, rules roster.Rules) {
	s := usual(13, setOf(9, 10, 11, 12))
	s.rules = rules
	play(t, s, func(w *world) {
		w.await(w.absent)
		w.pass(10 * time.Second)
		requests := map[uint64]*wire.Rejoin{}
		w.network.drops = func(from, to *machine, message wire.Message) bool {
			if m, ok := message.(*wire.Pulse); ok && from.lies && m.Live {
				if requests[m.Epoch] == nil && len(requests) < 12 {
					r := &wire.Rejoin{Epoch: m.Epoch, Seat: 9 + len(requests)%4}
					r.Signature, requests[m.Epoch] = w.cast.keys[r.Seat].Sign(r.Message(w.cast.id, 0)), r
				}
				if r := requests[m.Epoch]; r != nil && r.Seat == from.seat {
					m.Rejoin = r
				}
			}
			if m, ok := message.(*wire.Bundle); ok && !to.lies { // Bundles are large, and so slower than votes.
				to.turn(100*ms, func() { to.receive(from.seat, m, false) })
			}
			return is[*wire.Bundle](message)
		}
		for began := w.now; w.now < began+20*time.Second; {
			w.inTime(800*ms, "a claim", func() { w.mustWin(w.insistAt(w.sign(w.coin(0), nil), w.honest())) })
		}
	})
}

// One liar asks for the end of each epoch as it begins. Another says that it is still in the first, as one that was left behind would.
func TestAnEpochWaitsAWhileForAPeerThatHasYetToEnterIt(t *testing.T) {
	s := usual(13, setOf(9, 10, 11, 12))
	s.rules = roster.DefaultRules()
	play(t, s, func(w *world) {
		w.await(w.absent)
		w.network.drops = func(from, _ *machine, message wire.Message) bool {
			switch m, ok := message.(*wire.Pulse); {
			case !ok || !m.Live:
			case from.seat == 9:
				m.Rejoin = &wire.Rejoin{Epoch: m.Epoch, Seat: from.seat}
				m.Rejoin.Signature = w.cast.keys[from.seat].Sign(m.Rejoin.Message(w.cast.id, 0))
			case from.seat == 10:
				m.Epoch = 0
			}
			return false
		}
		awaitNextEpoch := func() time.Duration {
			present := w.at(0).status().Epoch
			w.until(func() bool { return w.at(0).status().Epoch > present })
			return w.now
		}
		began := awaitNextEpoch()
		if lasted := awaitNextEpoch() - began; lasted < w.limits.ResumeAfter || lasted > 2*w.limits.ResumeAfter {
			w.violate("an epoch that one peer had yet to enter lasted for %v", lasted)
		}
	})
}

// The peers no longer help with an epoch that they have left, so an operator that has missed its last block must not wait to fold that.
func TestAnOperatorThatMissesTheEndOfAnEpochSoonFollowsItsPeers(t *testing.T) {
	t.Parallel()
	t.Run("who go on without it", func(t *testing.T) { missTheEnd(t, 0) })
	t.Run("who need it for their next checkpoint", func(t *testing.T) { missTheEnd(t, setOf(3, 5, 7, 9)) })
}

// missTheEnd has some seats fall silent as the next epoch begins.
func missTheEnd(t *testing.T, silent roster.Set) {
	attack(t, setOf(3), func(w *world) {
		victim := w.at(12)
		w.drop(func(_, to *machine, m wire.Message) bool {
			return to == victim && (is[*wire.Proposal](m) || is[*wire.Passed](m) || is[*wire.Blocks](m)) && w.at(0).status().Epoch == 0
		})
		askToRejoin(w, 3, 0)
		w.until(func() bool { return w.at(0).status().Epoch > 0 })
		for seat := range silent.Seats() {
			w.machines[seat].switchOff()
		}
		w.inTime(time.Second, "following the others", func() { w.until(func() bool { return victim.status().Epoch > 0 }) })
	})
}
