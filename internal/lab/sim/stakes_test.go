package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/record"
)

// These scenarios make a real rescue from the machines' disks. Of four seats, 0 keeps its disk, 1 and 2 lose theirs, and 3 lies.

func playRescue(t *testing.T, s setting, script func(w *world)) {
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		script(w)
	})
}

// loseDisks returns the certificates that only the survivor's memory has, as their owners would.
func (w *world) loseDisks() (held []*cert.Certified) {
	for _, m := range w.machines[1:3] {
		m.crash(time.Hour)
		m.disk = faultfs.NewMemory()
	}
	w.pass(5 * time.Second)
	held = w.machines[0].node.Outcomes()
	w.machines[0].kill(time.Hour)
	return held
}

// rescueFromDisks restarts the registry by a plan in which the liar's survey says that some records have won.
func (w *world) rescueFromDisks(liarsWinners ...*record.Record) *rescue.Plan {
	v := cert.NewOperatorVerifier(w.cast.genesis)
	sources := rescue.Sources{Operators: v.Roster().Operators}
	sources.Despite.FewLogs = true
	for _, m := range w.machines[:w.size] {
		survey := must(rescue.Halt(m.disk, w.cast.genesis, 0, m.key))
		if m.lies {
			survey.Won = liarsWinners
		}
		survey.Sign(v.ID(), m.key)
		sources.Surveys, sources.Ledgers = append(sources.Surveys, survey), append(sources.Ledgers, m.disk)
	}
	plan := must(rescue.NewPlan(v, sources))
	signed := &cert.Rescue{Restarts: plan.Restarts}
	for seat := range w.size.Quorum() {
		signed.Shares = append(signed.Shares, record.Share{Key: seat, Signature: w.cast.offline[seat].Sign(signed.Message(v.ID(), plan.Roster.Record))})
	}
	must(0, v.Follow(&cert.Certified{Record: plan.Roster.Record, Rescue: signed}))
	w.referee.rosters = append(w.referee.rosters, v.Roster())
	for _, r := range plan.Carried[0] {
		w.referee.winners[r.Slot()], w.referee.newest[r.Slot().Name] = w.referee.meet(r, true), r
	}
	for _, m := range w.machines[:w.size.Quorum()] {
		must(rescue.Apply(m.disk, v, 0, plan.Carried[0], nil))
		w.referee.forgive(m) // Nothing that was said before a rescue counts.
		m.grant, m.doubtful = nil, false
		m.kill(ms)
	}
	w.await(w.absent)
	return plan
}

// setAside has the referee forget a saved record that the rescue will freeze, and that readers therefore do not get.
func (r *referee) setAside(saved, prev *record.Record) {
	delete(r.winners, saved.Slot())
	delete(r.proofs, saved.Slot())
	r.newest[saved.Slot().Name], r.owed = prev, slices.DeleteFunc(r.owed, func(s record.Slot) bool { return s == saved.Slot() })
}

// A sale is saved, and the seller and the liar say that an update won instead. The seller then gives up its own stake.
func TestAttackOnAFrozenSale(t *testing.T) {
	for name, buyerGivesUp := range map[string]bool{"the buyer brings its certificate": false, "the buyer gives up": true} {
		t.Run(name, func(t *testing.T) {
			playRescue(t, usual(4, setOf(3)), func(w *world) {
				claim := w.claimed("a.ark")
				signWhere := func(sold bool) (r *record.Record) {
					for r == nil || r.Owner.Equal(claim.Owner) == sold {
						r = w.sign(claim.Name, claim)
					}
					return r
				}
				sale, rival := signWhere(true), signWhere(false)
				w.mustWin(w.submit(sale, setOf(0)))
				held := w.loseDisks()
				w.referee.setAside(sale, claim)
				plan := w.rescueFromDisks(rival)
				w.assume(len(held) == 1 && len(plan.Accounts[0].Stakes) == 2)
				giveUp := func(stake int) {
					w.save(w.release(w.referee.newest[record.HashName(plan.Accounts[0].Stakes[stake].Stake)]))
				}

				giveUp(0)
				(&client{world: w, record: rival, spoilt: true}).send(w.honest())
				w.liarsReport(w.honest(), vouch(0, w.bundle(w.honest(), 3, rival)))
				if w.pass(5 * time.Second); w.referee.winners[sale.Slot()] != nil {
					w.violate("a saved sale is undone, though its buyer has its stake")
				}
				if buyerGivesUp {
					giveUp(1)
					w.save(rival)
					return
				}
				buyer := w.newClient(sale)
				for _, m := range w.serving() {
					m.turn(0, func() { m.node.Restore(caller{buyer, m}, must(frozen.Prove(m.verifier, held[0]))) })
				}
				w.mustWin(buyer)
			})
		})
	}
}

// A seat has spent some of its allowance, and more on claims that wait for a draw. The rescue drops those, and must give back just their price.
func TestAttackByRefillingAnAllowanceInARescue(t *testing.T) {
	s := usual(4, setOf(3))
	s.rules.Opening = draws
	s.rules.ClaimsPerDay, s.rules.ClaimsBurst, s.rules.DrawCheckpoints = 10, 10, 12
	playRescue(t, s, func(w *world) {
		claim := func() *client { return w.submit(w.sign(w.coin(0), nil), setOf(0)) }
		w.mustWin(claim())
		claim()
		claim()
		w.pass(3 * time.Second)
		w.assume(w.at(1).node.Stats().Allowances[0] == 7)
		w.loseDisks()
		w.rescueFromDisks()
		for _, m := range w.serving() {
			if left := m.node.Stats().Allowances[0]; left != 9 {
				w.violate("%v leaves a seat %d of 10 claims, and one has been drawn", m, left)
			}
		}
	})
}
