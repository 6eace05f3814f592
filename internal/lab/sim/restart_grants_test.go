package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Beside four silent liars every honest operator is needed, for votes and for statements.
func TestATenthRestartIsAsQuickAsTheFirst(t *testing.T) {
	attack(t, followers, func(w *world) {
		w.claimed("a.ark")
		for range 10 {
			for _, m := range w.serving() {
				m.kill(0)
			}
			w.inTime(time.Second, "a fresh lookup", func() { w.await(w.absent); w.await(func() string { return w.unreadable("a.ark") }) })
			w.inTime(time.Second, "a claim", func() { w.mustWin(w.insistAt(w.sign(w.coin(0), nil), w.honest())) })
		}
		if lives := w.at(0).node.Stats().Lives; lives != (wire.Lives{}) {
			w.violate("the restarts have taken rejoins: %v", lives)
		}
		w.settle()
	})
}

func TestAProcessThatWasDownForLongNeedsNoRejoin(t *testing.T) {
	play(t, usual(4, 0), func(w *world) {
		w.claimed("a.ark")
		m := w.at(1)
		m.kill(3 * time.Minute)
		w.submit(w.sign("b.ark", nil), setOf(0))
		w.pass(3 * time.Minute)
		if w.until(m.answers); m.stint() != (stint{}) {
			w.violate("the restart has taken a rejoin")
		}
		w.settle()
	})
}

func TestAGrantLapses(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*machine){
		"with the machine":   func(m *machine) { m.crash(0) },
		"with the roster":    func(m *machine) { m.amendRoster(m); m.kill(0) },
		"with another nonce": func(m *machine) { m.rejoinElsewhere() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(4, 0), func(w *world) {
				w.claimed("a.ark")
				m := w.at(1)
				stop(m)
				w.until(func() bool { return m.node != nil })
				w.await(func() string {
					if !m.status().Unproven {
						return m.String() + " does not ask to rejoin"
					}
					return ""
				})
				if m.grant != nil && !m.grant.Pending && name == "with another nonce" {
					w.violate("%v keeps its grant while it is unproven", m)
				}
				w.settle()
			})
		})
	}
}

// amendRoster has the roster change while an operator is cut off, and hands that operator the change.
func (w *world) amendRoster(absent *machine) {
	w.network.isolate(absent.seat)
	rules := w.rules
	rules.UpdateBytes++
	w.submitChange(must(w.referee.roster().Amend(rules)))
	w.until(func() bool { return w.at(0).verifier.Roster().Version() == 2 })
	absent.kept = w.at(0).verifier.Changes(0)
	w.after(ms, w.network.heal)
}

// rejoinElsewhere has a machine's key run on an empty disk for a while, and then brings back the machine with its disk and its grant.
func (m *machine) rejoinElsewhere() {
	disk, grant := m.disk, m.grant
	m.replaceDisk(faultfs.NewMemory())
	m.await(m.absent)
	m.disk, m.lost = disk, true
	m.kill(ms)
	m.grant = grant
	m.referee.forgive(m) // A key that runs twice is a faulty one, until it finds that out.
}

// An old disk has been granted, and the process is killed before the log has noted the new life. Its ledger is then lost as well, so
// the grant would let the old disk speak in the life before.
func TestAGrantIsKeptOnlyOnceTheLogStandsInItsLife(t *testing.T) {
	play(t, usual(4, 0), func(w *world) {
		w.claimed("a.ark")
		m := w.at(1)
		m.toil = 50 * ms
		m.crash(0)
		w.until(func() bool { return m.grant != nil && !m.grant.Pending })
		if frames := m.stored(); frames[len(frames)-1].Life() == 0 {
			w.violate("%v has a grant while its log stands in the life before", m)
		}
	})
}

// The operators are stopped in the order of their seats, so that each is the leader when its turn comes.
func TestARollingUpgradeHoldsNoClaimUp(t *testing.T) {
	play(t, usual(13, 0), func(w *world) {
		w.claimed("a.ark")
		for seat := range 13 {
			m := w.at(seat)
			if leader := m.status().Leader; leader != seat {
				w.violate("seat %d leads when %d is to be stopped", leader, seat)
			}
			m.stop(time.Second)
			for end := w.now + 2*time.Second; w.now < end; {
				c := w.insistAt(w.sign(w.coin(0), nil), setOf((seat+6)%13))
				w.inTime(500*ms, "a claim", func() { w.mustWin(c) })
			}
			w.await(w.absent)
		}
		if lives := w.at(0).node.Stats().Lives; lives != (wire.Lives{}) {
			w.violate("the upgrade has taken rejoins: %v", lives)
		}
	})
}

// Five machines have lost their power, and nobody vouches for them at first.
func TestMachinesThatHaveBootedSayThatTheyAwaitAVouch(t *testing.T) {
	play(t, usual(13, 0), func(w *world) {
		w.claimed("a.ark")
		booted := w.serving()[:5]
		for _, m := range booted {
			m.doubtful = true
			m.crash(0)
		}
		w.pass(time.Minute)
		for _, m := range booted {
			if s := m.status(); s.State == wire.Live || s.Awaits != wire.AVouch {
				w.violate("%v is %v, and awaits %d", m, s.State, s.Awaits)
			}
		}
		booted[0].doubtful = false // One word makes nine, who let the other four in.
		w.await(w.absent)
		if s := booted[4].status(); s.Awaits != wire.Nothing {
			w.violate("%v still awaits %d", booted[4], s.Awaits)
		}
		w.settle()
	})
}

// The process is killed as soon as it has been granted, and its log is then lost. It may have voted, so it needs a new rejoin.
func TestARequestIsNotTakenUpOnceItsRunHasBeenLetIn(t *testing.T) {
	play(t, usual(4, 0), func(w *world) {
		w.claimed("a.ark")
		m := w.at(1)
		m.toil = 50 * ms
		m.replaceDisk(faultfs.NewMemory())
		w.until(func() bool { return m.grant != nil })
		w.assume(m.grant.Pending)
		if w.until(func() bool { return !m.status().Unproven }); m.grant != nil && m.grant.Pending {
			w.violate("%v may vote, and its request is still in the machine's memory", m)
		}
	})
}
