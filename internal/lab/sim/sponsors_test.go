package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

var sponsoring = []mutation{
	{"the public may spend a sponsor's quota", "admission/opening.go", theAttack("ByDrainingTheSeatOfASponsor"), []string{"ac.quotas.of(source).Left()", "1<<30"}},
	{"billing a claim that has lost", "executor/draw.go", "^TestBillsAreExactBesideKillsAndLostDisks$", []string{"ex.bills.Enter(via.Bundle.Bundle, via.Index, revision)", "ex.bills.Win(via.Bundle.Bundle, via.Index, revision)"}},
	{"a sheet of bills that is not filed", "executor/file.go", "^TestBillsAreExactBesideKillsAndLostDisks$", []string{"ex.turnSheet(j.ends.time)...", "ex.turnSheet(j.ends.time)[:0]..."}},
	{"an update of the bills", "fastpath/fastpath.go", theAttack("ByUpdatingTheBills"), []string{"case bills.IsName(r.Name):", "case false && bills.IsName(r.Name):"}},
	{"a rescue that refills the allowances", "executor/rescued.go", theAttack("ByRefillingAnAllowanceInARescue"), []string{"if debts != (frozen.Debts{}) {", "if false {"}},
	{"billing the last to bring a claim for the whole bundle", "admission/holds.go", "^TestSponsorsThatShareABundleAreBilledApart$", []string{"for i, it := range p.items {", "for i := range p.items {\nit := p.items[len(p.items)-1]"}},
}

// A mob asks a seat for all its allowance, in good envelopes and in ones that are never due. The sponsor comes last, and must get all of its quota and no more.
func TestAttackByDrainingTheSeatOfASponsor(t *testing.T) {
	rules := draws
	rules.DrawCheckpoints = 6
	playOpening(t, rules, func(w *world) {
		w.at(0).node.SetQuotas([]admission.Quota{{Sponsor: sponsors[0], PerDay: rules.ClaimsPerDay / 4}})
		var claims []*client
		for i := range 3 * rules.ClaimsBurst {
			c := w.newClient(w.sign(w.coin(0), nil))
			if i >= 2*rules.ClaimsBurst {
				c.sponsor, claims = sponsors[0], append(claims, c)
			} else if i%3 == 0 {
				c.envelope, c.spoilt = w.spoil(c.envelope, setOf(1, 2)), true
			}
			c.send(setOf(0))
			w.pass(5 * ms)
		}
		w.pass(5 * time.Second)
		if won := len(slices.DeleteFunc(claims, func(c *client) bool { return c.outcome == nil })); won != rules.ClaimsBurst/4 {
			w.violate("the sponsor has won %d names with a quota of %d", won, rules.ClaimsBurst/4)
		}
	})
}

// A sponsor's first seat lies. It tries to have the other four each bill the sponsor for the claim, or take it out of the sponsor's quota.
func TestAttackOnASponsorsBill(t *testing.T) {
	t.Parallel()
	next := setOf(0, 1, 2, 4)
	lure := func(w *world, liar int, c *client) {
		w.tell(next, liar, &wire.Bundle{Seat: liar, Priced: true, Envelopes: []seal.Envelope{c.envelope}})
	}
	for name, trick := range map[string]func(w *world, posed *client){
		"four liars lure in turn": func(w *world, posed *client) {
			for liar := range followers.Seats() {
				w.after(time.Duration(liar-3)*150*ms, func() { lure(w, liar, posed) })
			}
		},
		"the liar poses as a client at all four": func(w *world, posed *client) {
			lure(w, 3, posed)
			w.pass(50 * ms)
			posed.send(next)
		},
		"it does so with a spoilt copy": func(w *world, posed *client) {
			posed.envelope = w.spoil(posed.envelope, w.size.All()&^next)
			lure(w, 3, posed)
			w.pass(50 * ms)
			posed.send(next)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := usual(13, followers)
			s.rules.Opening = draws
			s.rules.DrawCheckpoints = 6
			play(t, s, func(w *world) {
				w.adversary.silence()
				w.await(w.absent)
				c := w.newClient(w.sign("a.ark", nil))
				trick(w, &client{world: w, record: c.record, envelope: c.envelope, spoilt: true})
				c.sponsor = sponsors[0]
				for seat := range next.Seats() {
					w.at(seat).node.SetQuotas([]admission.Quota{{Sponsor: c.sponsor, PerDay: draws.ClaimsPerDay}})
				}
				for seat := range next.Seats() {
					w.pass(250 * ms)
					c.send(setOf(seat))
				}
				w.pass(3 * time.Second)
				w.until(func() bool { return w.at(0).holds(c.record.Slot()) })
				var bills, charged uint64
				for _, line := range w.at(0).billed() {
					bills += line.Won
				}
				for seat := range next.Seats() {
					account := w.at(seat).node.Stats().Books.Accounts[1]
					if account.Left() < account.Burst {
						charged++
					}
				}
				if charged != 1 {
					w.violate("%d seats have taken one claim out of the sponsor's quota", charged)
				}
				if bills != 1 {
					w.violate("%d seats have billed the sponsor for one claim", bills)
				}
			})
		})
	}
}
