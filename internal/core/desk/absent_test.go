package desk

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// catchUpPastTheDraw restarts the seat beyond the verdicts that it has yet to see.
func (r *rig) catchUpPastTheDraw(list ...Quota) {
	r.due = nil
	r.bundled()
	books := r.desk.Books()
	books.Undrawn = nil
	r.restart(books, list...)
}

// The log takes a claim from a peer, whose bundle never reaches this seat, and then from this seat. All the peers know it for a repeat.
func TestASeatThatHasSeenNeitherTheFirstEntryNorTheVerdictDoesNotBill(t *testing.T) {
	knownbug.Expect(t, "absent-seat-bills-again", "it bills the claim too")
	r := newRationedRig(t, 100, Quota{acme, 10})
	e := r.envelope()
	r.submit(&sponsorClient{key: acme}, e)
	r.bundled()
	peers, own := &wire.Bundle{Seat: 5, Priced: true, Envelopes: []seal.Envelope{e}}, r.lastBundle()
	r.decide(peers.Key(), wire.All(1))
	r.decide(own, wire.All(1))
	r.catchUpPastTheDraw(Quota{acme, 10})
	id := [8]byte(own.ID[:])
	for peer := 1; peer < int(r.Size); peer++ {
		r.desk.Payments(peer, &wire.Payments{Bundles: [][8]byte{id}, Repeats: []wire.Repeats{{Bundle: id, Items: wire.All(1)}}})
		r.bundled()
	}
	if a := r.account(acme); a.level() != 9 {
		t.Fatalf("the tab is not charged: %+v", a)
	} else if a.Claims != 0 {
		t.Error("it bills the claim too")
	}
}

// billsForOneRecordInTwoEnvelopes has a claim lose its draw, and come again in a new envelope, as it does after a rescue.
func billsForOneRecordInTwoEnvelopes(t *testing.T, awayAtFirst bool) uint64 {
	r := newRationedRig(t, 100, Quota{acme, 10})
	claim, billed := r.Claim("example"), uint64(0)
	for _, away := range []bool{awayAtFirst, false} {
		r.submit(&sponsorClient{key: acme}, r.sealer.Seal(claim))
		r.bundled()
		r.decide(r.lastBundle(), wire.All(1))
		if away {
			r.catchUpPastTheDraw(Quota{acme, 10})
		}
		due := world.Take(&r.due)
		r.bundled()
		for _, item := range due {
			r.desk.noteVerdict(fold.Verdict{Via: item, Claim: claim})
		}
		r.bundled()
		billed += r.account(acme).Claims
		r.restart(r.desk.Books(), Quota{acme, 10})
	}
	return billed
}

func TestAClaimThatHasLostIsNotBilledAgainInANewEnvelope(t *testing.T) {
	if billed := billsForOneRecordInTwoEnvelopes(t, false); billed != 1 {
		t.Errorf("the claim is billed %d times", billed)
	}
}

func TestAClaimThatLostWhileItsSeatWasAwayIsNotBilledAgainInANewEnvelope(t *testing.T) {
	knownbug.Expect(t, "absent-seat-bills-again", "billed 2 times")
	if billed := billsForOneRecordInTwoEnvelopes(t, true); billed != 1 {
		t.Errorf("the claim is billed %d times", billed)
	}
}

// The seat pays for a claim, and catches up past its verdict. Before that tab is billed, the client hands the envelope in again.
func TestARepeatDoesNotKeepItsFirstEntryFromTheBill(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r := newRationedRig(t, 100, Quota{acme, 10})
		claim, billed := r.Claim("example"), uint64(0)
		e := r.sealer.Seal(claim)
		enter := func() {
			r.submit(&sponsorClient{key: acme}, e)
			r.bundled()
			r.decide(r.lastBundle(), wire.All(1))
		}
		enter()
		r.due = nil
		r.bundled()
		r.restart(r.desk.Books(), Quota{acme, 10})
		enter()
		due := world.Take(&r.due)
		r.bundled()
		if r.desk.noteVerdict(fold.Verdict{Via: due[0], Claim: claim, HadWon: true}); len(r.desk.unbilled) != 1 || len(r.desk.paidTabs) != 1 {
			t.Fatalf("only the first tab should be waiting: %+v", r.desk.Books())
		}
		if restarts {
			billed = r.account(acme).Claims
			r.restart(r.desk.Books(), Quota{acme, 10})
		}
		clear(r.desk.undrawn) // The ledger has passed its verdict.
		if r.desk.reviewTabs(); billed+r.account(acme).Claims != 1 {
			t.Errorf("the claim is billed %d times, with restarts %v", billed+r.account(acme).Claims, restarts)
		}
	}
}

// The seat is killed with a tab stored and its bundle unsent, so the claim wins at the sponsor's other seat. It is then handed in here again.
func TestATabThatWasNeverPaidDoesNotMakeARepeatCount(t *testing.T) {
	r := newRationedRig(t, 100, Quota{acme, 10})
	claim := r.Claim("example")
	e := r.sealer.Seal(claim)
	var stored Books
	r.desk.StoreBooksWith(func(b Books) error { stored = b; return errors.New("killed before it has heard so") })
	r.submit(&sponsorClient{key: acme}, e)
	r.bundled()
	r.restart(stored, Quota{acme, 10})
	r.submit(&sponsorClient{key: acme}, e)
	r.bundled()
	r.decide(r.lastBundle(), wire.All(1))
	due := world.Take(&r.due)
	r.bundled()
	if r.desk.noteVerdict(fold.Verdict{Via: due[0], Claim: claim, HadWon: true}); len(r.desk.tabs) != 1 || len(r.desk.paidTabs) != 1 {
		t.Fatalf("only the first tab should be unpaid: %+v", r.desk.Books())
	}
	if billed := r.account(acme).Claims; billed != 0 {
		t.Errorf("the repeat is billed %d times", billed)
	}
}
