package admission

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/fastpath"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

var acme, zenith = Sponsor{1}, Sponsor{2}

type sponsorClient struct {
	client
	key Sponsor
}

func (c *sponsorClient) Source() Source { return c.key }

// newRationedRig returns a seat that has so many claims a day, and as large a burst.
func newRationedRig(t *testing.T, allowance int, list ...Quota) *rig {
	r := newRig(t)
	r.Roster.Rules.ClaimsPerDay, r.Roster.Rules.ClaimsBurst = allowance, allowance
	r.controller.SetQuotas(list)
	return r
}

func (r *rig) envelope() seal.Envelope { return r.sealer.Seal(r.Claim("example")) }

// takes returns how many claims the controller bundles for a client before it refuses one, and why it does.
func (r *rig) takes(c Client, refusals *[]wire.Reason) (taken int, why wire.Reason) {
	const atOnce = 128 // more than any allowance here, so that the controller must stop within a bundle
	for *refusals = nil; len(*refusals) == 0; r.bundled() {
		for range atOnce {
			r.submit(c, r.envelope())
		}
		taken += atOnce
	}
	return taken - len(*refusals), (*refusals)[0]
}

// decide has the log take nine receipts for a bundle.
func (r *rig) decide(key wire.BundleKey, good wire.Selection) {
	block := &wire.Block{Height: 1}
	for seat := range r.Size.Quorum() {
		block.Reports = append(block.Reports, r.Report(seat, wire.Report{Receipts: []wire.Receipt{{Bundle: key, Good: good}}}))
	}
	r.controller.parts.Executor.Apply(block, r.lanes)
}

func (r *rig) lastBundle() wire.BundleKey {
	return r.controller.unpaidBundles[len(r.controller.unpaidBundles)-1].Key()
}

func (r *rig) account(s Sponsor) *Account { return r.controller.quotas.bySponsor[s] }

func (r *rig) nextEpoch() {
	r.controller.End()
	session := *r.Session
	session.Epoch++
	state, _ := executor.Restore(&cert.Checkpoint{}, nil, r.Verifier)
	state.Epoch.Number, r.Session = session.Epoch, &session
	opener := seal.NewOpener(r.Verifier.ID(), r.Roster, 0, 0, r.Keys[0])
	names := executor.New(r.Session, r.Signer, opener, state)
	marks := fastpath.New(r.Session, r.Signer, names, nil)
	r.lanes = lanes.New(r.Session, r.Signer, opener, marks, 0, 0, nil)
	r.controller.Begin(&Parts{r.Session, r.lanes, names, marks})
}

func TestHowTheAllowanceIsDivided(t *testing.T) {
	for name, test := range map[string]struct {
		list []Quota
		want [3]int // the public, acme and zenith, who come in that order
	}{
		"no sponsors":             {nil, [3]int{100, 0, 0}},
		"the public has the rest": {[]Quota{{acme, 60}, {zenith, 30}}, [3]int{10, 60, 30}},
		"some is kept back":       {[]Quota{{Sponsor{}, 5}, {acme, 20}}, [3]int{5, 20, 0}},
		"none for the public":     {[]Quota{{Sponsor{}, 0}, {zenith, 20}}, [3]int{0, 0, 20}},
		"oversold":                {[]Quota{{Sponsor{}, 40}, {acme, 300}, {zenith, 60}}, [3]int{10, 75, 15}},
	} {
		r := newRationedRig(t, 100, test.list...)
		for i, key := range []Sponsor{{}, acme, zenith} {
			c := &sponsorClient{key: key}
			if taken, why := r.takes(c, &c.refusals); taken != test.want[i] || why != wire.NoAllowance {
				t.Errorf("%s: party %d had %d claims taken, and then %v; it should have had %d", name, i, taken, why.Err(), test.want[i])
			}
		}
	}
}

func TestSpoiltEnvelopesHoldOnlyTheirOwnQuotaAndAreNeverCharged(t *testing.T) {
	r, spoiler, honest := newRationedRig(t, 100, Quota{acme, 60}, Quota{zenith, 40}), &sponsorClient{key: zenith}, &sponsorClient{key: acme}
	r.takes(spoiler, &spoiler.refusals)
	r.bundled()
	r.decide(r.lastBundle(), wire.Selection{})
	if r.bundled(); r.account(zenith).Left() != 0 {
		t.Fatal("the envelopes could still become due, so they must hold their quota")
	}
	if taken, _ := r.takes(honest, &honest.refusals); taken != 60 {
		t.Fatalf("the other sponsor had %d of its 60", taken)
	}
	r.lanes.Complete(new(wire.Report))
	r.lanes.Land(1, func(wire.BundleKey) bool { return false }, 10)
	if r.bundled(); r.account(zenith).Left() != 40 || r.account(zenith).Units != 0 {
		t.Fatalf("after the bundle has lapsed, the account is %+v", r.account(zenith))
	}
}

func TestAMobThatFillsAdmissionLeavesASponsorItsRoomAndPlaces(t *testing.T) {
	r := newRationedRig(t, 1_000_000, Quota{acme, 20})
	r.Backlog, r.Places = 10*r.BundleEvery, r.BundleEvery
	for refused := false; !refused; {
		member := new(client)
		r.submit(patient(member), r.envelope())
		refused = slices.Contains(member.refusals, wire.Overloaded)
	}
	c := &sponsorClient{key: acme}
	if taken, why := r.takes(c, &c.refusals); taken != 20 {
		t.Fatalf("the sponsor had %d of its 20, and then %v", taken, why.Err())
	}
}

func TestASponsorIsChargedOnlyForWhatItsSeatPays(t *testing.T) {
	r, c := newRationedRig(t, 100, Quota{acme, 10}), &sponsorClient{key: acme}
	hedge, own := r.envelope(), r.envelope()
	peers := &wire.Bundle{Seat: 5, Priced: true, Envelopes: []seal.Envelope{hedge}}
	r.lanes.Receive(5, peers)
	r.bundled()
	for _, e := range []seal.Envelope{hedge, own, own} {
		r.submit(c, e)
	}
	r.submit(new(client), own)
	r.decide(peers.Key(), wire.All(1))
	if r.bundled(); r.account(acme).Units != 0 || r.account(acme).Held != 1 {
		t.Fatalf("before the seat has paid anything, the account is %+v", r.account(acme))
	}
	r.controller.SetQuotas(nil) // A sponsor that is dropped still owes for what it has handed in.
	r.decide(r.lastBundle(), wire.All(1))
	if r.bundled(); r.account(acme).Units != 1 || r.account(Sponsor{}).Units != 0 || r.account(Sponsor{}).Left() != 99 {
		t.Fatalf("the books are %+v", r.controller.Books())
	}
}

func TestAQuotaPaysWhatItsSeatDoesAcrossTheEndOfAnEpoch(t *testing.T) {
	for dueBefore, wantPaid := range []int{3, 2, 1} {
		r, c := newRationedRig(t, 100, Quota{acme, 10}), &sponsorClient{key: acme}
		envelopes := []seal.Envelope{r.envelope(), r.envelope(), r.envelope()}
		r.controller.Submit(c, seal.Hash(envelopes...), nil, true)
		r.bundled()
		r.decide(r.lastBundle(), wire.All(dueBefore))
		for _, e := range envelopes[:dueBefore] {
			r.controller.Verdict(executor.Verdict{Item: e.Identity(), Slot: r.Claim("example").Slot()})
		}
		r.nextEpoch()
		r.bundled()
		r.bundled()
		r.decide(r.lastBundle(), wire.All(r.lastBundle().Count))
		r.bundled()
		if a, paid := r.account(acme), 100-r.controller.Allowance(); a.Units != uint64(3*min(dueBefore, 1)+wantPaid) || a.Held != 0 || paid != wantPaid {
			t.Errorf("with %d of 3 due in the old epoch, the seat paid for %d in the new, and the account is %+v", dueBefore, paid, a)
		}
	}
}

func TestARaisedQuotaGainsOnlyWhatNoOtherHas(t *testing.T) {
	q, seat := newQuotas(), allowance{perDay: 100, burst: 100, usable: 100}
	step := func(what string, now uint64, savings int, want ...int) {
		t.Helper()
		q.fill(now)
		q.fit(seat, savings)
		for i, a := range q.accounts {
			if a.Left() != want[i] {
				t.Fatalf("%s: account %d has %d, and should have %d", what, i, a.Left(), want[i])
			}
		}
	}
	q.list([]Quota{{acme, 30}})
	step("at first", 1000, 100, 70, 30)
	q.public().charge(60)
	q.list([]Quota{{acme, 30}, {zenith, 70}})
	step("with a new sponsor", 1000, 40, 0, 30, 10)
	step("half a day later", 1000+secondsInADay/2, 90, 0, 30, 45)
	step("while a restart executes an earlier window again", 990+secondsInADay/2, 50, 0, 30, 45)
	step("once it has done so", 1000+secondsInADay/2, 90, 0, 30, 45)
}

func TestASpellOfDrawsLeavesEachQuotaAsItWas(t *testing.T) {
	q := newQuotas()
	q.list([]Quota{{acme, 50}, {zenith, 950}})
	q.fit(allowance{1000, 1000, 1000}, 1000)
	q.bySponsor[acme].charge(50)
	for usable, idle := range map[int]int{100: 95, 1000: 950} {
		if q.fit(allowance{1000, 1000, usable}, 950); q.bySponsor[acme].Left() != 0 || q.bySponsor[zenith].Left() != idle {
			t.Errorf("with a burst of %d the spent account is %+v, and the idle one %+v", usable, q.bySponsor[acme], q.bySponsor[zenith])
		}
	}
}

// The seat has paid for ten claims of acme's that were under way, and that its stored books lack.
func TestPaymentsThatARestartHasMissedTakeNothingFromAnIdleQuota(t *testing.T) {
	for _, used := range [][2]int{{20, 0}, {0, 0}, {0, 20}} {
		for _, size := range []int{500, math.MaxInt32} { // The books of an earlier release have no sizes.
			ac := &Controller{quotas: newQuotas()}
			ac.RestoreBooks(Books{Filled: 1, Accounts: []Account{
				{Sponsor: acme, Size: size, Owed: uint64(used[0]) * secondsInADay},
				{Sponsor: zenith, Size: size, Owed: uint64(used[1]) * secondsInADay},
			}})
			ac.SetQuotas([]Quota{{acme, 500}, {zenith, 500}})
			ac.quotas.fit(allowance{1000, 1000, 1000}, 990-used[0]-used[1])
			if lost := 500 - used[1] - ac.quotas.bySponsor[zenith].Left(); lost != 0 {
				t.Errorf("after a use of %v, the idle sponsor has lost %d", used, lost)
			}
		}
	}
}

// The model is one token bucket for each party, which knows nothing of the others.
func TestEachQuotaIsABucketOfItsOwnThatTheSeatCanAlwaysCover(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		amount := rapid.IntRange(1, 100_000)
		q, seatOwes, now := newQuotas(), 0, uint64(1)
		seat := allowance{perDay: amount.Draw(t, "perDay"), burst: amount.Draw(t, "burst")}
		seat.usable = seat.burst
		q.list([]Quota{{Sponsor{}, amount.Draw(t, "public")}, {acme, amount.Draw(t, "acme")}, {zenith, amount.Draw(t, "zenith")}})
		q.fill(now)
		q.fit(seat, seat.burst)
		var owes [3]int
		for range 30 {
			party, seconds := rapid.IntRange(0, 2).Draw(t, "party"), rapid.IntRange(0, 5000).Draw(t, "seconds")
			paid := rapid.IntRange(0, q.accounts[party].Left()).Draw(t, "claims") * secondsInADay
			seatOwes = max(seatOwes-seconds*seat.perDay, 0) + paid
			now += uint64(seconds)
			q.fill(now)
			q.accounts[party].charge(paid / secondsInADay)
			left := (seat.burst*secondsInADay - seatOwes) / secondsInADay
			for i, a := range q.accounts {
				if owes[i] = max(owes[i]-seconds*a.PerDay, 0); i == party {
					owes[i] += paid
				}
				if left -= a.Left(); left < 0 || a.Left() != (a.Burst*secondsInADay-owes[i])/secondsInADay {
					t.Fatalf("account %d is %+v, alone it would owe %d, and the seat is %+v", i, a, owes[i], seat)
				}
			}
		}
	})
}
