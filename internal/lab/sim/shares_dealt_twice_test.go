package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// deal has a bundle's seat send some of the honest their own shares of it.
func (w *world) deal(to roster.Set, b *wire.Bundle) {
	for seat, hand := range b.Deal(to) {
		w.tell(setOf(seat), b.Seat, hand)
	}
}

// Two operators have the envelopes whole, three have slips, and four must fetch them. The liars' shares come first and are false, and so
// are their paths. One envelope is misdealt, so five of its shares may show some operators a claim that others do not find.
func TestAttackWithEveryFormOfOneEnvelope(t *testing.T) {
	attack(t, followers, func(w *world) {
		claim, void := w.sign("a.ark", nil), w.sign("void.ark", nil)
		b := &wire.Bundle{Seat: 3, Envelopes: []seal.Envelope{w.misdeal(void), w.seal(claim)}}
		var falsePaths int
		w.drop(func(from, _ *machine, m wire.Message) bool {
			for liar := range followers.Seats() {
				switch m := m.(type) {
				case *wire.Proposal:
					w.tell(w.honest(), liar, &wire.Shares{Height: m.Block.Height, Column: slices.Repeat([]byte{1}, 2*seal.ShareSize)})
				case *wire.WantPaths:
					falsePaths++
					forged := wire.ProvenShare{Envelope: falsePaths % 3, Share: seal.Share{1}, Path: make(seal.Path, falsePaths%5)}
					w.tell(setOf(from.seat), liar, &wire.Paths{Height: m.Height, Shares: []wire.ProvenShare{forged}})
				}
			}
			return false
		})
		w.tell(setOf(1, 2), 3, b)
		w.deal(setOf(4, 5, 7), b)
		w.liarsReport(w.honest(), vouch(0, b))
		if w.pass(time.Second); !w.referee.hasWon(claim.Digest()) {
			w.violate("the sound claim has no certificate")
		}
		w.assume(falsePaths > 0)
		w.mustWin(w.insist(w.sign(void.Name, nil)))
	})
}

// Five operators give receipts for good shares, and the liars give theirs late. Meanwhile the five are dealt spoilt shares under the same
// key, before one of them restarts and after it. Each of their first shares is needed, or the executor stops for good.
func TestAttackByDealingASecondHand(t *testing.T) {
	attack(t, followers, func(w *world) {
		five, claim := setOf(1, 2, 4, 5, 7), w.sign("a.ark", nil)
		e := w.seal(claim)
		good, spoilt := &wire.Bundle{Seat: 3, Envelopes: []seal.Envelope{e}}, &wire.Bundle{Seat: 3, Envelopes: []seal.Envelope{w.spoil(e, five)}}
		w.assume(good.Key() == spoilt.Key())
		for seat := range five.Seats() { // The second comes while the first is being checked.
			m := w.at(seat)
			m.turn(0, func() {
				m.receive(3, good.CopyFor(seat), true)
				m.node.Tick()
				m.receive(3, spoilt.CopyFor(seat), true)
			})
		}
		w.pass(300 * ms)
		w.at(4).kill(0)
		w.pass(time.Second)
		w.deal(five, spoilt)
		w.pass(100 * ms)
		w.assume(w.present().Epoch == 0 && w.at(4).status().State == wire.Live && !w.referee.hasWon(claim.Digest()))
		w.liarsReport(w.honest(), vouch(0, good))
		if w.pass(time.Second); !w.referee.hasWon(claim.Digest()) {
			w.violate("the claim is due, and has not been opened")
		}
	})
}

// Seat 3 sends one false share, and is well from then on. An envelope is due of which seat 2 has no share, and seat 1 stops before it sends its own.
func TestAMendedOperatorsSharesCountAgain(t *testing.T) {
	play(t, usual(4, setOf(3)), func(w *world) {
		w.await(w.absent)
		w.network.drops = func(_, _ *machine, m wire.Message) bool {
			if p, ok := m.(*wire.Proposal); ok {
				w.tell(w.honest(), 3, &wire.Shares{Height: p.Block.Height, Column: slices.Repeat([]byte{1}, seal.ShareSize)})
			}
			return false
		}
		submit := func(e seal.Envelope) {
			w.at(0).turn(0, func() { w.at(0).node.Submit(new(applicant), []seal.Envelope{e}, nil) })
			w.pass(2 * w.limits.Patience)
		}
		submit(w.seal(w.sign("a.ark", nil)))
		w.assume(w.at(2).node.Stats().Doubts == 1)

		w.network.drops = func(from, _ *machine, m wire.Message) bool {
			stops := from.seat == 1 && is[*wire.Shares](m)
			if stops {
				from.later(0, func() { from.kill(time.Hour) })
			}
			return stops
		}
		claim := w.sign("b.ark", nil)
		if submit(w.spoil(w.seal(claim), setOf(2))); !w.referee.hasWon(claim.Digest()) {
			w.violate("the claim is due, and has not been opened")
		}
	})
}
