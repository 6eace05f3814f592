package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

var dealing = []mutation{
	{"taking no proof from a peer that has lied", "executor/doubts.go", "^TestAMendedOperatorsSharesCountAgain$", []string{"return j.short &&", "return j.short && false &&"}},
	{"taking a second hand in place of the first", lanesGo, theAttack("ByDealingASecondHand"), []string{"b.own != nil) {\n", "b.own != nil) {\nb.Hand = &Hand{Bundle: m, dealt: true}\n"}},
	{"taking a share with any path", "../../seal/open.go", theAttack("WithEveryFormOfOneEnvelope"), []string{" && g.envelope.proves(seat, &share, path)", ""}},
	{"believing a peer that has sent a false share", "executor/open.go", theAttack("WithFalseSharesCostsOneRoundOfProofs"), []string{"ex.caught|found.liars", "ex.caught"}},
	{"asking for paths only once", "executor/doubts.go", theAttack("WithAMisdealtEnvelopeWhilePathsAreLost"), []string{"sess.Now >= j.askAgain", "j.asked == nil"}},
	{"taking a spoilt envelope for the true one", "admission/items.go", theAttack("ByRushingASpoiltCopyToEverySeat"), []string{"first.envelope.Digest() != e.Digest()", "false"}},
	{"taking slips from a lane that misdeals", "lanes/whole.go", theAttack("ByMisdealingInALiarsLane"), []string{"return l.spurnsAfter(m, 0)", "return false"}},
	{"sending slips to peers that want whole envelopes", "lanes/whole.go", theAttack("ByMisdealingAtAnHonestSeat"), []string{"return l.demands.ofPeers[peer].Has(seat) &&", "return false &&"}},
	{"no fine for a misdealt envelope", "node/session.go", theAttack("ByFillingALaneWithMisdealtEnvelopes"), []string{"sess.lanes.Fine(it)", "_ = it"}},
}

// The liar's shares come first, and are false.
func TestAttackWithFalseSharesCostsOneRoundOfProofs(t *testing.T) {
	play(t, usual(4, setOf(3)), func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		w.drop(func(from, to *machine, m wire.Message) bool {
			if p, ok := m.(*wire.Proposal); ok && to.seat == 1 {
				w.tell(w.honest(), 3, &wire.Shares{Epoch: p.Block.Epoch, Height: p.Block.Height, Column: slices.Repeat([]byte{1}, seal.ShareSize)})
			}
			return false
		})
		for range 5 {
			claim := w.sign(w.coin(0), nil)
			w.at(1).turn(0, func() { w.at(1).node.Submit(new(applicant), []seal.Envelope{w.seal(claim)}, nil) })
			w.until(func() bool { return w.referee.hasWon(claim.Digest()) })
		}
		for _, m := range []*machine{w.at(0), w.at(2)} { // The seat that has bundled the claims has all their commitments.
			if doubts := m.node.Stats().Doubts; doubts != 1 {
				w.violate("%v has asked for proofs in %d blocks", m, doubts)
			}
		}
	})
}

func TestAttackWithAMisdealtEnvelopeWhilePathsAreLost(t *testing.T) {
	play(t, usual(4, setOf(3)), func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		mend := w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Paths](m) })
		misdealt := &wire.Bundle{Seat: 3, Envelopes: []seal.Envelope{w.misdeal(w.sign("void.ark", nil))}}
		for seat, hand := range misdealt.Deal(w.honest()) {
			w.tell(setOf(seat), 3, hand)
		}
		w.pass(time.Second)
		w.assume(w.at(0).node.Stats().Doubts == 1)
		mend()
		w.save(w.sign("void.ark", nil))
	})
}

// The spoilt copy has the identity of the claimant's envelope, and can never be due. The true one comes before or after the seats find that out.
func TestAttackByRushingASpoiltCopyToEverySeat(t *testing.T) {
	t.Parallel()
	for _, lead := range []time.Duration{ms, 5 * ms, 20 * ms, 50 * ms, 100 * ms} {
		t.Run(lead.String(), func(t *testing.T) {
			play(t, usual(4, setOf(3)), func(w *world) {
				w.adversary.silence()
				w.await(w.absent)
				claim := w.sign("a.ark", nil)
				e := w.seal(claim)
				for _, version := range []seal.Envelope{w.spoil(e, w.size.All()), e} {
					for _, m := range w.serving() {
						m.turn(0, func() { m.node.Submit(new(applicant), []seal.Envelope{version}, nil) })
					}
					w.pass(lead)
				}
				if w.pass(w.limits.BackupAfter / 2); !w.referee.hasWon(claim.Digest()) {
					w.violate("the claim has no certificate")
				}
			})
		})
	}
}

func TestAttackByFillingALaneWithMisdealtEnvelopes(t *testing.T) {
	const perSecond, seconds = 50, 12
	s := usual(4, setOf(3))
	s.rules.ClaimBytes = perSecond * seal.SignatureCost
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		misdealt := w.misdeal(w.sign("void.ark", nil))
		for number := range uint64(perSecond * seconds) {
			w.tell(w.honest(), 3, &wire.Bundle{Seat: 3, Number: number, Envelopes: []seal.Envelope{misdealt}})
			w.pass(time.Second / perSecond)
		}
		if due := w.at(0).node.Stats().Due; due == 0 || due > perSecond*seconds/2 {
			w.violate("%d of the lane's %d envelopes were opened", due, perSecond*seconds)
		}
	})
}
