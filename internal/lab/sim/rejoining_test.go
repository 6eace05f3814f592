package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

var seconding = []mutation{
	{"a seat whose rejoins others can spend", termGo, theAttack("BySpendingTheRejoins"), []string{"n.second(t, standing)", "_ = standing"}},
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
	s := usual(4, setOf(0)).revised()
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

// Each liar's first request is seconded, and the first liar's second is the last that is free. No operator that seconds ceases to answer for it.
func TestAttackByHavingEveryRequestSeconded(t *testing.T) {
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
		if ends := w.at(0).node.Stats().Epochs; ends != 5 {
			w.violate("the liars have ended %d epochs", ends)
		}
	})
}
