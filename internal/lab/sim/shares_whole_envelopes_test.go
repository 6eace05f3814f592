package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// mustStopDoubting has a misdealt envelope brought ten times a second. Only those of the first seconds may cost a
// round of proofs, and claims must be saved meanwhile, through seat 1.
func (w *world) mustStopDoubting(bring func(misdealt seal.Envelope)) {
	w.adversary.silence()
	w.await(w.absent)
	var misdeal func()
	misdeal = func() {
		bring(w.misdeal(w.sign(w.coin(0), nil)))
		w.after(100*ms, misdeal)
	}
	misdeal()
	w.pass(3 * time.Second)
	doubts := w.at(0).node.Stats().Doubts
	w.assume(doubts > 0)
	for range 5 {
		claim := w.sign(w.coin(0), nil)
		w.at(1).turn(0, func() { w.at(1).node.Submit(new(applicant), []seal.Envelope{w.seal(claim)}, nil) })
		if w.pass(time.Second); !w.referee.hasWon(claim.Digest()) {
			w.violate("a claim has not won within a second")
		}
	}
	if more := w.at(0).node.Stats().Doubts - doubts; more > 0 {
		w.violate("%d more blocks have waited for proofs", more)
	}
}

func TestAttackByMisdealingInALiarsLane(t *testing.T) {
	play(t, usual(4, setOf(3)), func(w *world) {
		w.mustStopDoubting(func(misdealt seal.Envelope) {
			b := &wire.Bundle{Seat: 3, Number: uint64(w.now / ms), Envelopes: []seal.Envelope{misdealt}}
			for seat, hand := range b.Deal(w.honest()) {
				w.tell(setOf(seat), 3, hand)
			}
		})
	})
}

func TestAttackByMisdealingAtAnHonestSeat(t *testing.T) {
	play(t, usual(4, setOf(3)), func(w *world) {
		w.mustStopDoubting(func(misdealt seal.Envelope) {
			w.at(1).turn(0, func() { w.at(1).node.Submit(new(applicant), []seal.Envelope{misdealt}, nil) })
		})
	})
}
