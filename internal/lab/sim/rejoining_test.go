package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

var seconding = []mutation{
	{"a seat whose rejoins others can spend", termGo, theAttack("BySpendingTheRejoins"), []string{"n.second(t, standing)", "_ = standing"}},
	{"a rejoin that waits for slow checkpoints", termGo, "^TestWipedOperatorsReturnSoon", []string{"n.second(t, standing)", "_ = standing"}},
	{"seconding every request", "epoch/seconds.go", theAttack("ByHavingEveryRequestSeconded"), []string{"now >= r.quietFrom[seat]", "true"}},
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
	s := usual(4, setOf(0))
	s.limits.TickAfter = 330 * ms // so that a window which waits in vain ends within the script's minute
	raceAtTheBell(t, s, roster.DefaultDrawCheckpoints, func(w *world) { w.at(3).bootUnvouched(5 * time.Second) })
}

func TestAttackBySpendingTheRejoins(t *testing.T) {
	s := usual(7, setOf(3)) // Among four, the liar's request and an honest one would pass for a power cut.
	s.rules = roster.DefaultRules()
	play(t, s, func(w *world) {
		w.await(w.absent)
		w.keepBusy()
		w.pass(2 * time.Second) // A rejoin before the first agreed time is not counted.
		w.drop(func(from, _ *machine, m wire.Message) bool {
			if p, ok := m.(*wire.Pulse); ok && from.lies {
				p.Rejoin = w.requestToRejoin(from.seat, p.Epoch)
			}
			return false
		})
		w.pass(6 * time.Second)
		w.assume(w.at(0).node.Stats().Epochs == 2)
		w.at(2).bootUnvouched(0)
		w.inTime(5*time.Second, "an honest operator's rejoin", func() { w.until(w.at(2).answers) })
	})
}

// spendEveryRejoin has the liars ask in turn, two seconds apart, in a busy shard. That takes fewer checkpoints than a rejoin can be made to wait.
func spendEveryRejoin(t *testing.T, then func(w *world, ends uint64)) {
	s := usual(13, followers)
	s.rules = roster.DefaultRules()
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		w.keepBusy()
		w.pass(2 * time.Second)
		for turn, liar := range []int{3, 3, 6, 9, 12, 6, 9} {
			request := &wire.Rejoin{Epoch: w.present().Epoch, Seat: liar, Nonce: [16]byte{15: byte(1 + turn)}}
			request.Signature = w.cast.keys[liar].Sign(request.Message(w.cast.id, 0))
			w.tell(w.honest(), liar, &wire.Pulse{Run: 1, Serial: uint64(1 + turn), Rejoin: request})
			for range 20 {
				if w.pass(100 * ms); w.at(0).status().Unproven {
					w.violate("%v has become unproven", w.at(0))
				}
			}
		}
		then(w, w.at(0).node.Stats().Epochs)
	})
}

// Each liar's first request is seconded, and the first liar's second is the last that is free. No operator that seconds ceases to answer for it.
func TestAttackByHavingEveryRequestSeconded(t *testing.T) {
	spendEveryRejoin(t, func(w *world, ends uint64) {
		if ends != 5 {
			w.violate("the liars have ended %d epochs", ends)
		}
	})
}

func TestLiarsGetOnlyTwoFreeRejoins(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "five-ends-at-once", "the liars have ended")
	spendEveryRejoin(t, func(w *world, ends uint64) {
		if ends > 2+1 {
			w.violate("the liars have ended %d epochs", ends)
		}
	})
}

func TestABootedOperatorAnswersSoonWhateverRejoinsTheLiarsHaveSpent(t *testing.T) {
	spendEveryRejoin(t, func(w *world, _ uint64) {
		w.at(2).crash(0)
		w.inTime(5*time.Second, "the wait of readers", func() { w.until(w.at(2).answers) })
	})
}

// Nobody lies. Checkpoints take seconds, as on starved processors, and two reboots have had the day's free rejoins.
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
