package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// These scenarios are about what a rejoin costs, to the operator and to everybody else.

// keepBusy has a claim made three times a second.
func (w *world) keepBusy() {
	w.submit(w.sign(w.coin(0), nil), setOf(1))
	w.after(300*ms, w.keepBusy)
}

// bootUnvouched cuts the power, and has nobody vouch for the disk afterwards.
func (m *machine) bootUnvouched(downtime time.Duration) {
	m.doubtful = true
	m.crash(downtime)
}

// churn has every liar ask for one life after another from now on, and begin each, as quickly as the log lets it.
func (w *world) churn() {
	if m := w.serving()[0]; m.node != nil {
		for liar := range w.liars.Seats() {
			key, life := w.cast.keys[liar], m.node.Stats().Lives[liar]
			w.adversary.numbers++
			w.tell(w.honest(), liar, &wire.Heartbeat{Run: 1, Serial: w.adversary.numbers, Rejoin: w.request(key, w.seatIn(liar), life)})
			if life > 0 {
				w.tell(w.honest(), liar, w.birth(key, w.seatIn(liar), life))
			}
		}
	}
	w.after(200*ms, w.churn)
}

// assumeLiarsHaveRejoined ends a script in which the log has not taken a request and a birth of each.
func (w *world) assumeLiarsHaveRejoined() {
	at := w.serving()[0].status()
	newest := w.referee.blocks[w.referee.decided[place{0, at.Epoch, at.Height}]]
	for liar := range w.liars.Seats() {
		w.assume(cert.LifeOf(newest.Next[liar]) > 0)
	}
}

// mustHaveChurned demands that the liars' rejoins have ended no epoch and no view.
func (w *world) mustHaveChurned() {
	m := w.serving()[0]
	for liar := range w.liars.Seats() {
		w.assume(m.node.Stats().Lives[liar] > 2)
	}
	if s := m.status(); s.Epoch != 0 || s.View != 0 {
		w.violate("the liars' rejoins have led to view %d of epoch %d", s.View, s.Epoch)
	}
}

func TestClaimsGoOnWhileAWipedOperatorReturns(t *testing.T) {
	playRush(t, 0, func(r *rush) {
		r.rate, r.avoided = landrush/5, setOf(8)
		r.pass(2100 * ms)
		r.at(8).replaceDisk(faultfs.NewMemory())
		for until, saved, savedAt := r.now+4*time.Second, 0, r.now; r.now < until; r.pass(10 * ms) {
			if r.saved() > saved {
				saved, savedAt = r.saved(), r.now
			} else if r.now > savedAt+400*ms {
				r.violate("no claim has been saved for %v", r.now-savedAt)
			}
		}
		r.assume(r.at(0).standing().Rejoins[8].GrantedLife == 1)
	})
}

// Updates are promised whatever the leader does. Here the liars rejoin, and no block gets through after that.
func TestUpdatesNeedNoLeaderWhileLiarsRejoin(t *testing.T) {
	attack(t, followers, func(w *world) {
		claim := w.claimed("a.ark")
		w.churn()
		w.pass(2 * time.Second)
		w.assumeLiarsHaveRejoined()
		w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
		for _, wait := range []time.Duration{100 * ms, 2 * time.Second} {
			w.pass(wait)
			claim = w.sign(claim.Name, claim)
			w.inTime(time.Second, "an update", func() { w.mustWin(w.insistAt(claim, w.honest())) })
		}
	})
}

func TestAttackByAskingToRejoinForMinutes(t *testing.T) {
	s := usual(4, setOf(3))
	s.segment = 0
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		w.keepBusy()
		w.churn()
		w.pass(3 * time.Minute)
		w.mustHaveChurned()
		w.at(2).crash(0)
		w.inTime(5*time.Second, "an honest operator's reboot", func() { w.pass(ms); w.await(w.absent) })
	})
}

// The liars do not lead, and give no receipts.
func TestAttackByRejoiningInQuickSuccession(t *testing.T) {
	attack(t, setOf(9, 10, 11, 12), func(w *world) {
		w.churn()
		w.network.drops = func(from, to *machine, message wire.Message) bool {
			if m, ok := message.(*wire.Bundle); ok { // Bundles are large, and so slower than votes.
				to.turn(100*ms, func() { to.receive(from.seat, m, false) })
			}
			return is[*wire.Bundle](message)
		}
		for began := w.now; w.now < began+20*time.Second; {
			w.inTime(800*ms, "a claim", func() { w.mustWin(w.insistAt(w.sign(w.coin(0), nil), w.honest())) })
		}
		w.mustHaveChurned()
	})
}

// The liars lead, give no receipts, and leave one honest operator's reports out, so that nothing becomes due. Their rejoins must not
// make the others forget what is waiting.
func TestAttackByRejoiningToKeepTheLead(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{20 * ms, 120 * ms} {
		t.Run(latency.String(), func(t *testing.T) {
			play(t, usual(13, leaders), func(w *world) {
				w.await(w.absent)
				w.churn()
				w.pass(2 * time.Second)
				w.assumeLiarsHaveRejoined()
				w.network.latency, w.adversary.vices, w.adversary.victims = latency, censoring, setOf(12)
				w.drop(func(_, to *machine, m wire.Message) bool { return to.lies && is[*wire.Bundle](m) })
				w.inTime(4*time.Second, "a claim", func() { w.mustWin(w.insistAt(w.sign("a.ark", nil), w.honest())) })
			})
		})
	}
}

func TestABootedOperatorAnswersSoonWhileLiarsRejoin(t *testing.T) {
	t.Parallel()
	t.Run("and is needed", func(t *testing.T) {
		attack(t, followers, func(w *world) { bootBesideChurn(w, (*machine).crash) })
	})
	t.Run("and nobody vouches for it", func(t *testing.T) {
		attack(t, setOf(3, 6, 9), func(w *world) { bootBesideChurn(w, (*machine).bootUnvouched) })
	})
}

func bootBesideChurn(w *world, boot func(*machine, time.Duration)) {
	w.keepBusy()
	w.churn()
	for range 140 {
		if w.pass(100 * ms); w.at(0).status().Unproven {
			w.violate("%v has become unproven", w.at(0))
		}
	}
	w.mustHaveChurned()
	boot(w.at(2), 0)
	w.inTime(5*time.Second, "the wait of readers", func() { w.until(w.at(2).answers) })
}

// Nobody lies. Checkpoints take seconds, as on starved processors, and two others have just booted.
func TestWipedOperatorsReturnSoonThoughCheckpointsAreSlow(t *testing.T) {
	s := usual(7, 0)
	s.rules, s.limits.TickAfter = roster.DefaultRules(), 1500*ms
	play(t, s, func(w *world) {
		w.claimed("a.ark")
		w.keepBusy()
		for _, seat := range []int{5, 6} {
			w.pass(2 * time.Second)
			w.at(seat).bootUnvouched(0)
			w.until(w.at(seat).answers)
		}
		w.at(2).replaceDisk(faultfs.NewMemory())
		w.inTime(15*time.Second, "the return", func() { w.until(w.at(2).answers) })
	})
}

// The operator's process is killed three times, each just as the log has taken a step for its request, and before it has heard so.
func TestAKillDuringARejoinCostsNoNewOne(t *testing.T) {
	play(t, usual(4, 0), func(w *world) {
		w.claimed("a.ark")
		w.keepBusy()
		wiped := w.at(2)
		w.inTime(30*time.Second, "the return", func() {
			wiped.replaceDisk(faultfs.NewMemory())
			for _, step := range []func() bool{
				func() bool { return w.at(0).node.Stats().Lives[wiped.seat] == 1 },
				func() bool { return w.at(0).standing().Rejoining != 0 },
				func() bool { return w.at(0).standing().Rejoining == 0 },
			} {
				w.until(step)
				wiped.kill(0)
			}
			w.until(wiped.answers)
		})
		if life := wiped.stint().life; life != 1 {
			w.violate("the return has taken %d lives", life)
		}
	})
}

// One machine of a busy shard boots again and again. Checkpoints are so slow that each return takes longer than the operator leaves to others.
func TestAnOperatorThatIsBeingLetInCallsForNobody(t *testing.T) {
	s := usual(4, 0)
	s.limits.TickAfter = 3 * time.Second
	play(t, s, func(w *world) {
		w.await(w.absent)
		w.keepBusy()
		var longest time.Duration
		for range 3 {
			m, booted := w.machines[2], w.now
			m.bootUnvouched(0)
			for w.pass(100 * ms); m.node == nil || m.status().Unproven; w.pass(100 * ms) {
				if m.node != nil && m.status().Awaits != wire.Nothing || w.now > booted+2*time.Minute {
					w.violate("%v calls for a person, or needs one, %v after its boot", m, w.now-booted)
				}
			}
			longest = max(longest, w.now-booted)
			w.pass(200 * ms)
		}
		w.assume(longest > w.limits.RejoinWithin+time.Second)
	})
}
