package sim

import (
	"maps"
	"slices"

	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// sponsors are those for which seats keep quotas, in a storm under a roster that rations claims.
var sponsors = []admission.Sponsor{{1}, {2}}

// A patronage is a pair of one sponsor and one seat.
type patronage struct {
	shard, seat int
	tag         wire.Tag
}

func tagOf(seat int, s admission.Sponsor) wire.Tag { return bills.TagOf(seat, record.PublicKey(s)) }

// listSponsors has an operator change its quotas. It may sell more than it has, leave a sponsor out, or keep nothing for the public.
func (w *world) listSponsors() {
	var list []admission.Quota
	for _, s := range append([]admission.Sponsor{{}}, sponsors...) {
		if w.chance(0.7) {
			list = append(list, admission.Quota{Sponsor: s, PerDay: w.rules.ClaimsPerDay * w.IntN(4) / 4})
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

// noteSponsored remembers a claim that a machine is given by a sponsor.
func (r *referee) noteSponsored(m *machine, c *client) {
	if p := (patronage{m.shard, m.seat, tagOf(m.seat, c.sponsor)}); c.sponsor != (admission.Sponsor{}) {
		if r.gate.sponsored[p] == nil {
			r.gate.sponsored[p] = map[record.Digest]record.Slot{}
		}
		r.gate.sponsored[p][c.record.Digest()] = c.record.Slot()
	}
}

// billed adds up all the sheets that a machine has at its ledger's checkpoint.
func (m *machine) billed() map[patronage]bills.Line {
	return m.billedWith(executor.BillsOf(m.snapshot().ExecutorState))
}

// billedWith adds up some sheets and those in a machine's ledger.
func (m *machine) billedWith(sheets ...bills.Sheet) map[patronage]bills.Line {
	newest := m.ledger.Newest(record.HashName(bills.Name(m.shard, m.shards))).Slot
	filed, _ := m.ledger.History(newest, int(newest.Version)) // A ledger that is being repaired shows less.
	for _, r := range filed {
		sheets = append(sheets, must(bills.Parse(r.Data)))
	}
	sums := map[patronage]bills.Line{}
	for _, sheet := range sheets {
		for seat, lines := range sheet.Seats {
			for _, l := range lines {
				p := patronage{m.shard, seat, l.Tag}
				sums[p] = bills.Line{Units: sums[p].Units + l.Units, Won: sums[p].Won + l.Won}
			}
		}
	}
	return sums
}

// judgeBooks checks that no sponsor's quota gets back more than it has set aside.
func (r *referee) judgeBooks(m *machine) {
	overfreed := func(a admission.Account) bool { return a.Held < 0 }
	if r.rules.Rationed() && !m.lies && slices.ContainsFunc(m.node.Stats().Books.Accounts, overfreed) {
		r.violate("%v has freed more of a quota than it has held", m)
	}
}

// judgeBills checks the bills at a machine's new checkpoint. An honest seat may bill a sponsor only for claims that
// this sponsor has brought to it and that have won. All seats together may bill no more names than have been won.
func (r *referee) judgeBills(m *machine) {
	if !r.rules.Rationed() || m.lies {
		return
	}
	var total, claimed uint64
	for p, line := range m.billed() {
		total += line.Won
		mayLie := slices.ContainsFunc(r.rosters, func(in *roster.Roster) bool { return r.adversary.seatsIn(in).Has(p.seat) })
		if mayLie || p.tag == (wire.Tag{}) {
			continue
		}
		var won uint64
		for digest, slot := range r.gate.sponsored[p] {
			if winner := r.winners[slot]; winner != nil && winner.Digest() == digest || r.filled[digest] != nil {
				won++
			}
		}
		if line.Won > won {
			r.violate("%v has seat %d bill a sponsor for %d names, and %d of its claims there have won", m, p.seat, line.Won, won)
		}
	}
	winners := maps.Clone(r.winners)
	for _, list := range r.lists { // A checkpoint can hold a winner whose list the referee has not heard a quorum sign.
		for _, listed := range list {
			if winners[listed.Slot()] == nil && m.holds(listed.Slot()) {
				winners[listed.Slot()] = listed
			}
		}
	}
	for slot := range winners {
		before := winners[record.Slot{Name: slot.Name, Version: slot.Version - 1}]
		if slot.Name.Shard(r.shards) == m.shard && (slot.Version == 1 || before != nil && before.Owner.IsNobody()) {
			claimed++
		}
	}
	if total > claimed {
		r.violate("%v has bills for %d names, and %d have been won", m, total, claimed)
	} else if total > 0 {
		r.note("bills examined")
	}
}
