package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
)

// In these scenarios a key has cast votes that only liars have heard, and comes back on a disk that lacks them. No honest peer can tell
// it so, and nobody vouches for it.

// mustAwait takes a machine that has just been given such a disk, and whose request will not be granted for a while.
func (w *world) mustAwait(m *machine, awaited wire.Awaited) {
	w.until(func() bool { return m.node != nil })
	w.assume(m.onDisk != nil && !m.reminded)
	m.reminded = true // The referee makes no allowance.
	for range 30 {
		w.submit(w.sign(w.coin(0), nil), setOf(0))
		w.pass(400 * ms)
	}
	s := m.status()
	w.assume(s.Awaits == awaited && s.Unproven && s.State != wire.Live)
	w.drop(nil)()
	w.settle()
}

// mute loses a machine's votes, which only the referee then hears, as the liars would. It may lose its requests to rejoin too.
func (w *world) mute(m *machine, mayAsk bool) {
	w.drop(func(from, _ *machine, message wire.Message) bool {
		if p, ok := message.(*wire.Heartbeat); ok && from == m && !mayAsk {
			p.Rejoin = nil
		}
		r, isReports := message.(*wire.Reports)
		return from == m && (is[*wire.Batch](message) || isReports && !cert.BeginsLife(r.Reports[0].Number))
	})
}

// The snapshot is from between "init" and the first start, as a machine's image may be. All twelve peers answer, and the first epoch has
// not ended.
func TestAttackByRestoringADiskThatHasSignedNothing(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		m := w.machines[1]
		image := m.backUp()
		w.mute(m, false)
		w.until(func() bool { return m.last != nil && w.at(0).checkpoint > 0 })
		m.replaceDisk(image)
		w.mustAwait(m, wire.AVouch)
	})
}

// The process is stopped, a spare machine takes over with an empty disk, and much later the first is started again. It has not
// booted, so its memory still speaks for its log.
func TestAttackByAKeyThatReturnsToItsFirstMachine(t *testing.T) {
	t.Parallel()
	for name, heard := range map[string]bool{"unheard": false, "once its own request is in the log": true} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, followers), func(w *world) {
				w.claimed("a.ark")
				m := w.at(1)
				m.kill(time.Hour)
				disk, boots := m.disk.Clone(), m.boots
				w.mute(m, true)
				m.replaceDisk(faultfs.NewMemory())
				w.until(m.answers)
				w.submit(w.sign("b.ark", nil), setOf(0))
				w.until(func() bool { return m.last.Life() == 1 })

				m.kill(ms)
				m.disk, m.boots, m.grant, m.lost, m.doubtful, m.unattended = disk, boots, nil, true, false, true
				w.drop(func(from, _ *machine, message wire.Message) bool { // Its birth is lost too, so its request is never granted.
					if p, ok := message.(*wire.Heartbeat); ok && from == m && !heard {
						p.Rejoin = nil
					}
					return from == m && (is[*wire.Batch](message) || is[*wire.Reports](message))
				})
				w.mustAwait(m, map[bool]wire.Awaited{false: wire.AVouch, true: wire.Nothing}[heard])
			})
		})
	}
}

// The first machine still has its grant, and is cut off from the peers that could tell it of the spare.
func TestAKeyThatReturnsFromASpareAnswersNoReaderInItsOldLife(t *testing.T) {
	play(t, usual(4, 0), func(w *world) {
		w.claimed("a.ark")
		m := w.at(1)
		m.rejoinElsewhere()
		w.network.isolate(m.seat)
		w.pass(time.Second)
		if m.answers() && m.stint().life == 0 {
			w.violate("%v answers readers in the life before its spare's", m)
		}
	})
}

// Two of three peers are enough for the fence. They stand for a liar, and an honest laggard which has signed the end of the epoch.
func TestAttackByHeartbeatsOfAnEndedEpochToAKeyThatReturns(t *testing.T) {
	t.Parallel()
	for name, laggardHasSigned := range map[string]bool{"a laggard that has signed the end": true, "the control": false} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(4, 0), func(w *world) {
				w.claimed("a.ark")
				m := w.at(1)
				m.kill(ms)
				w.network.isolate(m.seat)
				w.pass(time.Second)
				for seat, ending := range []bool{0: false, 2: laggardHasSigned, 3: true} {
					if seat != m.seat {
						heartbeat := &wire.Heartbeat{Run: 1, Serial: 1 << 40, Live: true, Remembers: true, Roster: 1, Ending: ending}
						w.assume(m.receive(seat, heartbeat, true) == nil)
					}
				}
				if w.pass(300 * ms); m.answers() == laggardHasSigned {
					w.violate("whether %v answers readers is %t", m, m.answers())
				}
			})
		})
	}
}

// The log accepts the request of an earlier run, on the same machine. That must not look as if the key had run elsewhere.
func TestOperatorsThatAreKilledAsTheyRejoinNeedNobody(t *testing.T) {
	attack(t, followers, func(w *world) {
		w.claimed("a.ark")
		m := w.at(1)
		m.unattended = true
		m.kill(time.Minute + time.Second)
		m.grant = nil
		w.pass(time.Minute)
		w.until(func() bool { return m.status().State == wire.Live })
		w.until(func() bool { return w.at(0).node.Stats().Lives[m.seat] == 1 })
		w.assume(m.stint().life == 0)
		m.kill(0)
		m.grant = nil // Otherwise the next run would take the request up.
		w.pass(ms)
		w.await(func() string { return w.unreadable("a.ark") })
		w.assume(m.stint().life == 2)
	})
}

func TestAttackByMakingARestartLookLikeASpareMachine(t *testing.T) { hideOwnGrant(t, false) }

func TestAttackOnAnOperatorThatIsKilledTwiceAsItRejoins(t *testing.T) {
	hideOwnGrant(t, true)
}

// hideOwnGrant has the liars help to grant the request of an earlier run. They put the next run's request into a checkpoint, and then fall silent.
func hideOwnGrant(t *testing.T, killedAgain bool) {
	play(t, usual(13, followers), func(w *world) {
		w.claimed("a.ark")
		m := w.at(1)
		m.unattended = true
		m.kill(time.Minute + time.Second)
		m.grant = nil
		w.pass(time.Minute)
		w.until(func() bool { return m.standing().Rejoining != 0 })
		w.pass(50 * ms)   // for its birth
		m.kill(time.Hour) // It stays down until that request is granted, or the next run's would take its place.
		m.grant = nil
		w.until(func() bool { return w.at(0).standing().Rejoins[m.seat].GrantedLife == 1 })
		m.kill(5 * time.Second)

		w.drop(func(from, _ *machine, message wire.Message) bool { return from.lies && is[*wire.Reports](message) })
		w.keepBusy()
		w.until(func() bool { return m.node != nil })
		w.pass(2 * time.Second)
		w.assume(w.at(0).standing().Rejoining.Has(m.seat))
		if killedAgain {
			w.pass(1500 * ms) // Its own ledger then has that checkpoint, and it has yet to vote from its disk.
			m.kill(ms)
			m.grant = nil
		}
		w.adversary.silence()
		w.claimed("b.ark")
	})
}
