package desk

import (
	"errors"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/early"
	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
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

func TestASeatThatGetsTheFirstSeatsBundleLateDoesNotBillTheClaim(t *testing.T) {
	r := newRationedRig(t, 100, Quota{acme, 10})
	e := r.envelope()
	r.submit(&sponsorClient{key: acme}, e)
	r.bundled()
	peers, own := &wire.Bundle{Seat: 5, Priced: true, Envelopes: []seal.Envelope{e}}, r.lastBundle()
	r.decide(peers.Key(), wire.All(1))
	r.decide(own, wire.All(1))
	r.bundled()
	r.lanes.Receive(5, peers)
	r.bundled()
	if r.bundled(); len(r.due) > 0 || r.account(acme).Use != (Use{}) || r.account(acme).Left() != 9 {
		t.Errorf("%d claims have no verdict, and the account is %+v", len(r.due), r.account(acme))
	}
}

func TestASponsorsClaimLeavesOnlyOnceItsTabIsStored(t *testing.T) {
	r, stored := newRationedRig(t, 100, Quota{acme, 10}), 0
	r.desk.StoreBooksWith(func(b Books) error {
		if stored++; len(b.Tabs) != 1 || len(r.Sent) > 0 {
			t.Errorf("the books have %d tabs, or the bundle has left already", len(b.Tabs))
		}
		return nil
	})
	r.submit(&sponsorClient{key: acme}, r.envelope())
	if r.bundled(); len(r.Sent) == 0 || stored != 1 {
		t.Errorf("%d messages have left, and the books were stored %d times", len(r.Sent), stored)
	}
}

func TestAClaimWhoseTabCannotBeStoredDoesNotLeave(t *testing.T) {
	r := newRationedRig(t, 100, Quota{acme, 10})
	r.desk.StoreBooksWith(func(Books) error { return errors.New("the disk is full") })
	r.submit(&sponsorClient{key: acme}, r.envelope())
	if r.bundled() != 1 || len(r.Sent) > 0 {
		t.Errorf("%d messages have left", len(r.Sent))
	}
}

// A peer reconnects, or the epoch ends, while the disk is full. Only in the second case does the seat try again, once there is room.
func TestNoRecapAndNoNewEpochSendsAClaimWhoseTabIsNotStored(t *testing.T) {
	r, full := newRationedRig(t, 100, Quota{acme, 10}), errors.New("the disk is full")
	var stored Books
	r.desk.StoreBooksWith(func(b Books) error {
		if full == nil {
			stored = b
		}
		return full
	})
	left := func() (keys []wire.BundleKey) {
		r.bundled()
		r.lanes.Recap(5)
		for _, sent := range r.Sent {
			if b, ok := sent.Message.(*wire.Bundle); ok {
				keys = append(keys, b.Key())
			}
		}
		return keys
	}
	r.submit(&sponsorClient{key: acme}, r.envelope())
	if len(left()) > 0 {
		t.Error("a recap has sent the claim")
	}
	r.Sent = nil
	if r.nextEpoch(); len(left()) > 0 {
		t.Fatal("the next epoch has sent the claim")
	}
	full = nil
	r.nextEpoch()
	if keys := left(); len(keys) == 0 || len(stored.Tabs) != 1 || keys[0] != stored.Tabs[0].Bundle || r.account(acme).Held != 1 {
		t.Errorf("with room on the disk, %d bundles have left, and the books are %+v", len(keys), stored)
	}
}

func TestASpellOfDrawsLeavesEachQuotaAsItWas(t *testing.T) {
	q, open := newQuotas(), bucket{perDay: 1000, burst: 1000, level: 950, filled: 1}
	q.list([]Quota{{acme, 50}, {zenith, 950}})
	q.follow(open, func() { q.bySponsor[acme].Owed = 50 * secondsInADay })
	drawing := open
	drawing.narrowBurst, drawing.narrowLevel = 100, 50
	for i, seat := range []bucket{drawing, open} {
		if q.follow(seat, func() {}); q.bySponsor[acme].Left() != 0 || q.bySponsor[zenith].Left() != []int{50, 950}[i] {
			t.Errorf("under %+v the spent account is %+v, and the idle one %+v", seat, q.bySponsor[acme], q.bySponsor[zenith])
		}
	}
}

// leave has the seat send a bundle for each entry of a list, and restart in a later epoch. It returns the bundles.
func (r *rig) leave(list []Quota, bundles ...[]Sponsor) (keys []wire.BundleKey) {
	for _, payers := range bundles {
		for _, key := range payers {
			r.submit(&sponsorClient{key: key}, r.envelope())
		}
		r.bundled()
		keys = append(keys, r.lastBundle())
	}
	r.restart(r.desk.Books(), list...)
	return keys
}

// witness has so many peers say that the seat has paid for some bundles.
func (r *rig) witness(peers int, keys ...wire.BundleKey) {
	var p wire.Payments
	for _, key := range keys {
		p.Bundles = append(p.Bundles, [8]byte(key.ID[:]))
	}
	for i := range 2 * peers {
		r.desk.Payments(1+i/2, &p)
	}
	r.bundled()
}

func TestWhatASeatBillsForBlocksThatItHasNotSeen(t *testing.T) {
	for paid := range 3 {
		list := []Quota{{acme, 10}}
		r := newRationedRig(t, 100, list...)
		keys := r.leave(list, []Sponsor{acme}, []Sponsor{acme})
		r.witness(r.Size.Liars(), keys...)
		if r.witness(r.Size.OneHonest(), keys[:paid]...); r.account(acme).Claims != uint64(paid) {
			t.Errorf("the seat has paid for %d claims, and bills %d", paid, r.account(acme).Claims)
		}
	}
}

// enterSecond has the log take a sponsor's claim from a peer, and then from this seat. It returns this seat's bundle, and its books from before.
func (r *rig) enterSecond() (wire.BundleKey, Books) {
	e := r.envelope()
	r.submit(&sponsorClient{key: acme}, e)
	r.bundled()
	peers, own, books := &wire.Bundle{Seat: 5, Priced: true, Envelopes: []seal.Envelope{e}}, r.lastBundle(), r.desk.Books()
	r.lanes.Receive(5, peers)
	r.bundled()
	r.decide(peers.Key(), wire.All(1))
	r.decide(own, wire.All(1))
	return own, books
}

// The first desk sees both entries, as every peer does. The second has only the books from before those, and the peers' word.
func TestASeatThatWasAwayDoesNotBillWhatAnotherHadEntered(t *testing.T) {
	for _, liars := range []int{0, 1} {
		r := newRationedRig(t, 100, Quota{acme, 10})
		own, books := r.enterSecond()
		r.bundled()
		word := r.desk.payments[0]
		r.restart(books, Quota{acme, 10})
		r.witness(liars, own)
		for peer := 1 + liars; peer < r.Size.Quorum(); peer++ {
			r.desk.Payments(peer, &word)
			r.bundled()
		}
		if a := r.account(acme); a.level() != 9 {
			t.Fatalf("the tab is not charged: %+v", a)
		} else if a.Claims != 0 {
			t.Errorf("beside %d liars it bills the claim too", liars)
		}
	}
}

func TestASeatThatLeavesBeforeTheVerdictRemembersWhoWasFirst(t *testing.T) {
	r := newRationedRig(t, 100, Quota{acme, 10})
	r.enterSecond()
	r.due = nil
	r.bundled()
	books := r.desk.Books()
	books.Undrawn = nil // It has caught up past the draw.
	if r.restart(books, Quota{acme, 10}); len(r.desk.paidTabs) != 1 || r.account(acme).Claims != 0 {
		t.Errorf("the books are %+v", r.desk.Books())
	}
}

// The books of 691265f4 have no tabs. The seat has since paid for ten claims of acme's that were under way.
func TestAnUpgradeTakesNothingFromAnIdleQuota(t *testing.T) {
	knownbug.Expect(t, "upgrade-spends-an-idle-quota", "the idle sponsor has")
	for _, used := range [][2]int{{20, 0}, {0, 0}, {0, 20}} {
		q := newQuotas()
		q.restore(Books{Filled: 1, Quotas: []Quota{{acme, 500}, {zenith, 500}}, Accounts: []Account{
			{Sponsor: acme, Owed: uint64(used[0]) * secondsInADay}, {Sponsor: zenith, Owed: uint64(used[1]) * secondsInADay},
		}})
		q.follow(bucket{perDay: 1000, burst: 1000, level: 990 - used[0] - used[1], filled: 1}, func() {})
		if lost := 500 - used[1] - q.bySponsor[zenith].Left(); lost != 0 {
			t.Errorf("after a use of %v, the idle sponsor has lost %d", used, lost)
		}
	}
}

func TestNoSponsorIsBilledForAnUnseenPaymentThatMayBeAnothers(t *testing.T) {
	list := []Quota{{acme, 10}, {zenith, 10}}
	for _, paid := range [][2]int{{0, 0}, {1, 0}, {0, 1}, {1, 1}} {
		r := newRationedRig(t, 100, list...)
		var entered []wire.BundleKey
		for i, key := range r.leave(list, []Sponsor{acme}, []Sponsor{zenith}) {
			if paid[i] == 1 {
				entered = append(entered, key)
			}
		}
		r.witness(r.Size.OneHonest(), entered...)
		for i, quota := range list {
			if a := r.account(quota.Sponsor); a.Claims != uint64(paid[i]) || a.level() != 10-paid[i] {
				t.Errorf("the seat has paid for %v of their claims, and account %d is %+v", paid, i, a)
			}
		}
	}
}

func TestASeatThatCatchesUpWithoutARestartBillsWhatWasEnteredMeanwhile(t *testing.T) {
	r := newRationedRig(t, 100, Quota{acme, 10})
	var keys []wire.BundleKey
	for range 2 {
		r.submit(&sponsorClient{key: acme}, r.envelope())
		r.bundled()
		keys = append(keys, r.lastBundle())
	}
	r.desk.End()
	state, _ := fold.Restore(&cert.Checkpoint{}, nil, r.Verifier)
	state.Ended = 9
	opener := seal.NewOpener(r.Verifier.ID(), r.Roster, 0, 0, r.Keys[0])
	names := fold.New(r.Term, r.Signer, opener, state)
	marks := early.New(r.Term, r.Signer, names, nil)
	r.lanes = lanes.New(r.Term, r.Signer, opener, marks, 0, 0, nil)
	r.desk.Begin(&Parts{r.Term, r.lanes, names, marks})
	if r.witness(r.Size.OneHonest(), keys[0]); r.account(acme).Claims != 1 || r.account(acme).adrift != 1 {
		t.Errorf("the seat has paid for one of two claims, and the account is %+v", r.account(acme))
	}
}

func TestAnUnseenPaymentIsFoundThoughAnOlderBundleWasNeverEntered(t *testing.T) {
	list := []Quota{{acme, 10}}
	r := newRationedRig(t, 100, list...)
	keys := r.leave(list, []Sponsor{acme, acme}, []Sponsor{acme}, slices.Repeat([]Sponsor{acme}, 5))
	if r.witness(r.Size.OneHonest(), keys[1:]...); r.account(acme).Claims != 6 || r.account(acme).Held != 2 {
		t.Errorf("the seat has paid for the last six claims, and the account is %+v", r.account(acme))
	}
}

func TestABundleThatIsEnteredAfterALaterOnesUnseenPaymentIsBilledOnce(t *testing.T) {
	list := []Quota{{acme, 10}}
	r := newRationedRig(t, 100, list...)
	keys := r.leave(list, []Sponsor{acme}, []Sponsor{acme})
	r.witness(r.Size.OneHonest(), keys[1])
	r.decide(keys[0], wire.All(1))
	r.bundled()
	if r.witness(r.Size.OneHonest(), keys...); r.account(acme).level() != 8 || r.account(acme).Claims != 2 {
		t.Errorf("the seat has paid for two claims, and the account is %+v", r.account(acme))
	}
}

func TestAPeersLatestPaymentsAreStoredBeforeACheckpointIsSigned(t *testing.T) {
	r, stored := newRationedRig(t, 1000), Books{}
	r.desk.StoreBooksWith(func(b Books) error { stored = b; return nil })
	r.nextEpoch()
	key := wire.BundleKey{Seat: 5, Count: 1, Price: 1}
	for range wire.MaxPayments + 1 {
		key.ID = record.Sum(key.ID[:])
		r.decide(key, wire.All(1))
	}
	r.desk.parts.Fold.BeforeSigning()()
	r.restart(stored)
	r.Sent = nil
	r.desk.WantPayments(5)
	if told := r.Sent[0].Message.(*wire.Payments); len(told.Bundles) != wire.MaxPayments || !includes(told, key) {
		t.Errorf("the peer is told of %d payments, or not of the last", len(told.Bundles))
	}
}
