package desk

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// restart gives the rig a desk that has only the books of the last.
func (r *rig) restart(books Books, list ...Quota) {
	r.desk = New(r.World)
	r.desk.RestoreBooks(books)
	r.desk.SetQuotas(list)
	r.nextEpoch()
}

func TestAnEnvelopeThatIsHandedInAgainAfterARestartIsNotBilledAgain(t *testing.T) {
	r := newRationedRig(t, 100, Quota{acme, 10})
	e := r.envelope()
	for _, want := range []Use{{1, 1}, {}} {
		r.submit(&sponsorClient{key: acme}, e)
		r.bundled()
		r.decide(r.lastBundle(), wire.All(1))
		if r.bundled(); r.account(acme).Use != want || r.account(acme).Held != 0 {
			t.Fatalf("the account is %+v, and this run should have billed %+v", r.account(acme), want)
		}
		r.restart(r.desk.Books(), Quota{acme, 10})
	}
}

func TestOfTwoSeatsThatEnterAClaimOnlyTheFirstBillsIt(t *testing.T) {
	for first, want := range []Use{{1, 1}, {}} {
		r := newRationedRig(t, 100, Quota{acme, 10})
		e := r.envelope()
		r.submit(&sponsorClient{key: acme}, e)
		r.bundled()
		peers := &wire.Bundle{Seat: 5, Priced: true, Envelopes: []seal.Envelope{e}}
		r.lanes.Receive(5, peers)
		r.bundled()
		keys := []wire.BundleKey{r.lastBundle(), peers.Key()}
		r.decide(keys[first], wire.All(1))
		r.decide(keys[1-first], wire.All(1))
		if r.bundled(); r.account(acme).Use != want || r.account(acme).Left() != 9 {
			t.Errorf("with the bundle of seat %d first, the account is %+v", keys[first].Seat, r.account(acme))
		}
	}
}

func TestASponsorsClaimLeavesOnlyOnceItsTabIsStored(t *testing.T) {
	r, stored := newRationedRig(t, 100, Quota{acme, 10}), 0
	r.desk.StoreBooksWith(func(b Books) {
		if stored++; len(b.Tabs) != 1 || len(r.Sent) > 0 {
			t.Errorf("the books have %d tabs, or the bundle has left already", len(b.Tabs))
		}
	})
	r.submit(&sponsorClient{key: acme}, r.envelope())
	if r.bundled(); len(r.Sent) == 0 || stored != 1 {
		t.Errorf("%d messages have left, and the books were stored %d times", len(r.Sent), stored)
	}
}

func TestWhatASeatBillsForBlocksThatItHasNotSeen(t *testing.T) {
	for name, test := range map[string]struct{ owed, seconds, want uint64 }{
		"both bundles were entered":           {2, 1, 2},
		"only the first had left":             {1, 1, 1},
		"the seat was cut off, and paid none": {0, 1, 0},
	} {
		if billed := billedAfterAnAbsence(t, test.owed, test.seconds); billed != test.want {
			t.Errorf("%s: it bills %d claims", name, billed)
		}
	}
}

// billedAfterAnAbsence has a seat send two bundles of one claim each, and return after some seconds to find that it owes so many claims.
func billedAfterAnAbsence(t *testing.T, owed, seconds uint64) uint64 {
	r := newRationedRig(t, 100, Quota{acme, 10})
	for range 2 {
		r.submit(&sponsorClient{key: acme}, r.envelope())
		r.bundled()
	}
	r.desk.debt.Filled = 1
	r.desk.chargeUnseen(fold.Debt{Checkpoints: 9, Owed: owed * secondsInADay, Filled: 1 + seconds})
	return r.account(acme).Claims
}

func TestNoSponsorIsBilledForAnUnseenPaymentThatMayBeAnothers(t *testing.T) {
	for owed, each := range []uint64{0, 0, 1} {
		r := newRationedRig(t, 100, Quota{acme, 10}, Quota{zenith, 10})
		for _, key := range []Sponsor{acme, zenith} {
			r.submit(&sponsorClient{key: key}, r.envelope())
			r.bundled()
		}
		r.desk.chargeUnseen(fold.Debt{Checkpoints: 9, Owed: uint64(owed) * secondsInADay})
		if first, second := r.account(acme).Claims, r.account(zenith).Claims; first != each || second != each {
			t.Errorf("the seat has paid for %d of their two claims, and bills them %d and %d", owed, first, second)
		}
	}
}

func TestAnUnseenPaymentIsFoundThoughAnOlderBundleWasNeverEntered(t *testing.T) {
	r := newRationedRig(t, 100, Quota{acme, 10})
	for _, claims := range []int{2, 1, 5} {
		for range claims {
			r.submit(&sponsorClient{key: acme}, r.envelope())
		}
		r.bundled()
	}
	if r.desk.chargeUnseen(fold.Debt{Checkpoints: 9, Owed: 6 * secondsInADay}); r.account(acme).Claims != 6 || r.account(acme).Held != 2 {
		t.Errorf("the seat has paid for the last six claims, and the account is %+v", r.account(acme))
	}
}

// The unseen payment was the second bundle's, and the first is entered only afterwards.
func TestAWrongGuessAtAnUnseenPaymentStaysWithItsSponsorsQuota(t *testing.T) {
	r := newRationedRig(t, 100, Quota{acme, 10})
	for range 2 {
		r.submit(&sponsorClient{key: acme}, r.envelope())
		r.bundled()
	}
	first := r.desk.tabs[0].Bundle
	r.desk.chargeUnseen(fold.Debt{Checkpoints: 9, Owed: secondsInADay})
	r.decide(first, wire.All(1))
	r.bundled()
	if r.bundled(); r.account(acme).level() != 8 {
		t.Errorf("the seat has paid for two claims, and the account is %+v", r.account(acme))
	}
}
