package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

const urgeGo = "epoch/urge.go"

var urging = []mutation{
	{"a rejoin that waits for the window", urgeGo, "^TestAWindowWaitsForAnOperatorThatMustRejoin$", []string{"if !now.Timed ||", "if e.Held ||"}},
	{"a window that runs on while its epoch closes", gateGo, theAttack("ByNeverLettingAnOperatorRejoinInAWindow"), []string{"if s.Epoch.Urged {", "if false {"}},
	{"a seat whose rejoins others can use up", urgeGo, theAttack("BySpendingTheRejoins"), []string{"e.Rations[seat].usedBy(now) < rejoinsAtOnce", "seat < 0"}},
	{"closing whenever a liar urges", epochGo, theAttack("ByUrgingEveryRequest"), []string{" && e.mayBeUrged(now, current, v.Size())", ""}},
	{"a window that counts the checkpoints of short epochs", "fold/absence.go", theAttack("ByEndingEpochsThroughoutAWindow"), []string{"stuckAfter+1, ", "1, "}},
	{"dropping the waiting bundles with the epoch", "lanes/inherit.go", "^TestAWindowOutlasts$", []string{"l.retain(was.Hand, was.own)", ""}},
	{"reading no waiting bundle of an earlier epoch", termGo, "^TestAnOperatorKeepsWhatWaitsForADraw$", []string{"Retain(earlier)", "Retain(earlier[:0])"}},
	{"trimming the waiting bundles at an epoch's end", termGo, "^TestAnOperatorKeepsWhatWaitsForADraw$", []string{"floorBeyondEpoch(state, landing.Frame)", "landing.Frame"}},
	{"trimming the waiting bundles after a leap", resumeGo, "^TestAnOperatorKeepsWhatWaitsForADraw$", []string{"floorBeyondEpoch(state, n.leapFrame)", "n.leapFrame"}},
	{"a new roster in mid-window", epochGo, "^TestARosterDoesNotChangeWithAnEpochThatEndsInAWindow$", []string{"if !e.Held && e.Changes(size)", "if e.Changes(size)"}},
	{"urging peers that cannot read it", termGo, "^TestNobodyUrgesUntilNineHaveUpgraded$", []string{"return p.ReadsUrges", "return true"}},
}

// askInEveryEpoch has the liars' machines ask to rejoin in every pulse, while they go on voting.
func (w *world) askInEveryEpoch() {
	drops := w.network.drops
	w.drop(func(from, to *machine, m wire.Message) bool {
		if p, ok := m.(*wire.Pulse); ok && from.lies {
			p.Rejoin = w.requestToRejoin(from.seat, p.Epoch)
		}
		return drops != nil && drops(from, to, m)
	})
}

func (w *world) requestToRejoin(liar int, epoch uint64) *wire.Rejoin {
	request := &wire.Rejoin{Epoch: epoch, Seat: liar}
	request.Signature = w.cast.keys[liar].Sign(request.Message(w.cast.id, 0))
	return request
}

// bootUnvouched cuts the power, and has nobody vouch for the disk afterwards.
func (m *machine) bootUnvouched(downtime time.Duration) {
	m.doubtful = true
	m.crash(downtime)
}

func TestAWindowWaitsForAnOperatorThatMustRejoin(t *testing.T) {
	for name, trouble := range map[string]func(w *world){
		"after a boot":      func(w *world) { w.at(3).bootUnvouched(5 * time.Second) },
		"after a lost disk": func(w *world) { w.at(3).replaceDisk(faultfs.NewMemory()) },
		"after a boot, beside a liar that ends epochs": func(w *world) {
			w.askInEveryEpoch()
			w.at(3).bootUnvouched(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := usual(4, setOf(0))
			s.rules = roster.DefaultRules()
			raceAtTheBell(t, s, roster.DefaultDrawCheckpoints, trouble)
		})
	}
}

// The liar votes, but none of its reports gets out once its friend has entered, so the epoch lacks a done. The operator is vouched for only
// when a window would long have stopped waiting for it.
func TestAttackByNeverLettingAnOperatorRejoinInAWindow(t *testing.T) {
	s := usual(4, setOf(3))
	s.rules.Opening = draws
	s.rules.DrawCheckpoints = roster.DefaultDrawCheckpoints
	play(t, s, func(w *world) {
		w.await(w.absent)
		booted, liar, mute := w.at(2), w.machines[3], w.now+time.Second
		booted.bootUnvouched(2 * time.Second)
		w.drop(func(from, to *machine, m wire.Message) bool {
			return to.lies && is[*wire.Bundle](m) || from.lies && is[*wire.Reports](m) && w.now > mute
		})
		liar.turn(0, func() { liar.node.Submit(new(entrant), []seal.Envelope{w.seal(w.sign("a.ark", nil))}, nil) })
		w.enter(0, "a.ark")
		if w.pass(100 * time.Second); len(w.referee.shown) > 0 {
			w.violate("the liar has had the draw to itself")
		}
		if booted.status().Awaits != wire.AVouch {
			w.violate("%v does not ask for a vouch", booted)
		}
		booted.doubtful = false
		w.enter(0, "a.ark")
		if w.until(func() bool { return w.at(0).node.Stats().Due > 0 }); w.at(0).node.Stats().Due < 2 {
			w.violate("the window has ended before an honest claim could enter")
		}
	})
}

// No tally outlasts an epoch, so none of these epochs is long enough to show that the honest claim is stuck.
func TestAttackByEndingEpochsThroughoutAWindow(t *testing.T) {
	s := usual(4, setOf(0))
	s.rules.RejoinCheckpoints = 1
	raceAtTheBell(t, s, roster.DefaultDrawCheckpoints, func(w *world) {
		w.askInEveryEpoch()
		w.at(3).kill(12 * time.Second)
	})
}

func TestAttackBySpendingTheRejoins(t *testing.T) {
	for name, opening := range map[string]roster.Opening{"with no draws": {}, "in a window": draws} {
		t.Run(name, func(t *testing.T) {
			s := usual(7, setOf(3)) // Among four, the liar's request and an honest one would pass for a power cut.
			s.rules = roster.DefaultRules()
			s.rules.Opening = opening
			play(t, s, func(w *world) {
				w.await(w.absent)
				w.keepBusy()
				w.pass(2 * time.Second) // A rejoin before the first agreed time is not counted.
				w.askInEveryEpoch()
				w.pass(6 * time.Second)
				w.assume(w.at(0).node.Stats().Epochs == 2)
				for range 2 {
					w.at(2).bootUnvouched(0)
					w.inTime(5*time.Second, "an honest operator's rejoin", func() { w.until(w.at(2).answers) })
				}
			})
		})
	}
}

func TestAttackByUrgingEveryRequest(t *testing.T) {
	s := usual(4, setOf(3))
	s.rules = roster.DefaultRules()
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		w.keepBusy()
		for range 3 {
			w.liarsReport(w.honest(), wire.Report{Rejoins: []*wire.Rejoin{w.requestToRejoin(3, w.present().Epoch)}, Urge: true})
			w.pass(4 * time.Second)
		}
		if ends := w.at(0).node.Stats().Epochs; ends != 2 {
			w.violate("the liar has ended %d epochs", ends)
		}
	})
}

// A copy may have spoilt shares, so an operator whose receipt has been counted must never need one.
func TestAnOperatorKeepsWhatWaitsForADraw(t *testing.T) {
	for name, meanwhile := range map[string]func(holder *machine){
		"if it sees the epoch end": func(*machine) {},
		"if it leaps again and again beyond that": func(holder *machine) {
			holder.bootUnvouched(2 * time.Second)
			heardFrom := holder.now + 6*time.Second
			holder.drop(func(from, _ *machine, m wire.Message) bool {
				if p, ok := m.(*wire.Pulse); ok && from == holder && holder.now < heardFrom {
					p.Rejoin = nil
				}
				return false
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := usual(7, 0)
			s.rules.Opening = draws
			play(t, s, func(w *world) {
				w.await(w.absent)
				holder := w.at(2)
				for _, late := range []int{5, 6} {
					w.at(late).pausedUntil = w.now + 500*ms
				}
				e := w.enter(0, "a.ark")
				w.pass(time.Second)
				meanwhile(holder)
				w.at(1).bootUnvouched(0)
				w.pass(12 * time.Second)
				w.assume(holder.answers() && holder.status().Epoch > 0 && e.outcome == nil)
				holder.kill(0)
				if w.pass(20 * time.Second); e.outcome == nil || holder.node.Stats().Fetches > 0 {
					w.violate("%v has lost a bundle that it had promised to keep", holder)
				}
			})
		})
	}
}

// The change is certified after the epoch has been urged, and before it ends.
func TestARosterDoesNotChangeWithAnEpochThatEndsInAWindow(t *testing.T) {
	rules := draws
	rules.DrawCheckpoints = 5
	playOpening(t, rules, func(w *world) {
		e := w.enter(0, "a.ark")
		askToRejoin(w, 3, 0)
		w.amendRules()
		w.until(func() bool { return w.present().Epoch > 0 })
		w.assume(w.referee.roster().Version() == 2 && e.outcome == nil)
		if w.pass(10 * time.Second); w.referee.winners[e.claim.Slot()] == nil || w.at(0).inForce != 2 {
			w.violate("the claim has been dropped, or the change has")
		}
	})
}

func TestNobodyUrgesUntilNineHaveUpgraded(t *testing.T) { rejoinInAnUpgrade(t, setOf(0, 1)) }

func TestNobodyUrgesWhileTheNinthToHaveUpgradedCannotVote(t *testing.T) {
	knownbug.Expect(t, "urge-stops-a-half-upgraded-log", "too few can read that")
	rejoinInAnUpgrade(t, setOf(0, 1, 2))
}

// rejoinInAnUpgrade has seat 1 boot, while those that have not upgraded pulse as a release that cannot read a report which urges.
func rejoinInAnUpgrade(t *testing.T, upgraded roster.Set) {
	s := usual(4, 0)
	s.rules.Opening = draws
	play(t, s, func(w *world) {
		w.drop(func(from, _ *machine, message wire.Message) bool {
			switch m := message.(type) {
			case *wire.Pulse:
				m.ReadsUrges = upgraded.Has(from.seat)
			case *wire.Reports:
				for _, r := range m.Reports {
					if r.Urge && upgraded.Has(r.Seat()) {
						w.violate("%v urges, though too few can read that", from)
					}
				}
			}
			return false
		})
		w.await(w.absent)
		w.pass(time.Second)
		w.at(1).bootUnvouched(0)
		w.until(w.at(1).answers)
	})
}
