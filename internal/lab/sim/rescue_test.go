package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/record"
)

var proving = []mutation{
	{"endorsing winners without their shares", "executor/slices.go", theSeeds, []string{"ProveDraw(j.height, bundles, bases)", "ProveDraw(j.height, bundles, nil)"}},
	{"endorsing on the fast path with eight reports", fastpathGo, theSeeds, []string{"b.FirstReports(), unproven", "b.FirstReports()[1:], unproven"}},
	{"replaying a block without its commits", "../server/rescue/proofs.go", theSeeds, []string{"isCredible(p.v, p.v.Quorum(q, p.ledger.Checkpoint().Shard), q)", "true"}},
	{"believing a survey's word", "../server/rescue/unproven.go", theAttack("ByContestingSavedWritesInARescue"), []string{"r.Rules.Revision < roster.Revision3", "r.Rules.Revision <= roster.NewestRevision"}},
}

// These scenarios make a real rescue from the machines' disks. Of four seats, 0 keeps its disk, 1 and 2 lose theirs, and 3 lies.

func playRescue(t *testing.T, s setting, script func(w *world)) {
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		script(w)
	})
}

// loseDisks also kills the survivor, so that it stores no certificate.
func (w *world) loseDisks() {
	for _, m := range w.machines[1:3] {
		m.crash(time.Hour)
		m.disk = faultfs.NewMemory()
	}
	w.pass(5 * time.Second)
	w.machines[0].kill(time.Hour)
}

// rescueFromDisks restarts the registry by a plan in which the liar's survey says that some records have won.
func (w *world) rescueFromDisks(liarsWinners ...*record.Record) *rescue.Plan {
	v := cert.NewOperatorVerifier(w.cast.genesis)
	sources := rescue.Sources{Operators: v.Roster().Operators, Limits: &w.machines[0].limits}
	sources.Despite.FewLogs = true
	for _, m := range w.machines[:w.size] {
		survey := must(rescue.Halt(m.disk, w.cast.genesis, 0, m.key))
		if m.lies {
			liar.Survey(survey, rand.New(rand.NewPCG(1, 1)), liarsWinners...)
		}
		survey.Sign(v.ID(), m.key)
		sources.Surveys, sources.Ledgers = append(sources.Surveys, survey), append(sources.Ledgers, m.disk)
	}
	plan := must(rescue.NewPlan(v, sources))
	signed := &cert.Rescue{Restarts: plan.Restarts}
	for seat := range w.size.Quorum() {
		signed.Shares = append(signed.Shares, record.OwnerSignature{Key: seat, Signature: w.cast.offline[seat].Sign(signed.Message(v.ID(), plan.Roster.Record))})
	}
	must(0, v.Follow(&cert.Certified{Record: plan.Roster.Record, Rescue: signed}))
	clear(w.referee.horizons) // The checkpoints that they name will never be.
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

// The survivor is the only signer of a sale and a claim that is left. The seller, a thief and the liar say that their records won instead.
func TestAttackByContestingSavedWritesInARescue(t *testing.T) {
	playRescue(t, usual(4, setOf(3)), func(w *world) {
		claim := w.claimed("a.ark")
		signWhere := func(sold bool) (r *record.Record) {
			for r == nil || r.Owner.Equal(claim.Owner) == sold {
				r = w.sign(claim.Name, claim)
			}
			return r
		}
		saved := []*record.Record{signWhere(true), w.sign("b.ark", nil)}
		for _, r := range saved {
			w.mustWin(w.submit(r, setOf(0)))
		}
		w.loseDisks()
		w.assume(!w.machines[0].hasFiled(saved[0]) && !w.machines[0].hasFiled(saved[1]))
		plan := w.rescueFromDisks(signWhere(false), w.sign("b.ark", nil), w.sign("free.ark", nil))
		if a := plan.Accounts[0]; a.Certified != len(saved) || a.Unproven > 0 || len(a.GivenUp) > 0 {
			w.violate("two writes were saved, and the plan has %+v", a)
		}
		for _, r := range saved {
			w.save(w.sign(r.Name, r))
		}
		w.claimed("free.ark")
	})
}

func (m *machine) hasFiled(r *record.Record) bool {
	return m.ledger.Newest(r.Slot().Name).Digest == r.Digest()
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
