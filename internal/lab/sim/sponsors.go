package sim

import (
	"time"

	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// sponsors are those for which seats keep quotas, in a storm under a roster that rations claims.
var sponsors = []desk.Sponsor{{1}, {2}}

// A patronage is one sponsor's dealings with one life of a machine.
type patronage struct {
	at      *machine
	life    int
	sponsor desk.Sponsor
}

// listSponsors has an operator change its quotas. It may sell more than it has, leave a sponsor out, or keep nothing for the public.
func (w *world) listSponsors() {
	var list []desk.Quota
	for _, s := range append([]desk.Sponsor{{}}, sponsors...) {
		if w.chance(0.7) {
			list = append(list, desk.Quota{Sponsor: s, PerDay: w.rules.ClaimsPerDay * w.IntN(4) / 4})
		}
	}
	m := w.anyone()
	m.turn(0, func() {
		if w.stormy {
			m.node.SetQuotas(list)
		}
	})
}

// dropSponsors gives the public every allowance, since the claims of the calm are the public's.
func (w *world) dropSponsors() {
	for _, m := range w.machines {
		if m.node != nil {
			m.node.SetQuotas(nil)
		}
	}
}

// claimForSponsor hands a few claims to some seats, for a sponsor. The liars may race each there as the public's, whole or spoilt.
func (w *world) claimForSponsor() {
	sponsor, seats := oneOf(w, sponsors...), w.someSeats()
	for range oneOf(w, 1, 8) {
		c := w.newClient(w.sign(w.coin(w.IntN(w.shards)), nil))
		if w.chance(0.3) {
			(&client{world: w, record: c.record, envelope: w.spoil(c.envelope, w.fewSeats()), spoilt: true}).send(seats)
		}
		c.sponsor = sponsor
		c.send(seats)
	}
}

// noteSponsored remembers an envelope that a machine is given by a sponsor.
func (r *referee) noteSponsored(m *machine, c *client) {
	if p := (patronage{m, m.life, c.sponsor}); c.sponsor != (desk.Sponsor{}) {
		if r.gate.sponsored[p] == nil {
			r.gate.sponsored[p] = map[record.Digest]bool{}
		}
		r.gate.sponsored[p][c.envelope.Identity()] = true
	}
}

// judgeBooks demands that an honest seat bills a sponsor only for what that has brought, and can pay for all that its accounts have left.
func (r *referee) judgeBooks(m *machine) {
	if !r.rules.Rationed() || m.lies || m.node.Status().State != wire.Live {
		return
	}
	stats, left := m.node.Stats(), 0
	for i, a := range stats.Books.Accounts {
		if brought := len(r.gate.sponsored[patronage{m, m.life, a.Sponsor}]); i > 0 && a.Claims > uint64(brought) {
			r.violate("%v bills a sponsor for %d claims, and has been brought %d", m, a.Claims, brought)
		} else if i > 0 && a.Claims > 0 {
			r.note("bills examined")
		}
		if left += a.Left(); a.Held < 0 {
			r.violate("%v has freed more of a quota than it has held", m)
		}
	}
	// A restart takes the fold back for a moment, while the accounts stay as they were.
	if len(stats.Allowances) > 0 && stats.Books.Filled <= stats.Clocks.Time/uint64(time.Second/ms) && left > stats.Allowances[m.seat] {
		r.violate("%v has promised %d claims, and can pay for %d", m, left, stats.Allowances[m.seat])
	}
}
