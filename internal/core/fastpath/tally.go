package fastpath

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A tally counts the fast-path endorsements of all the updates in one bundle. Each update is certified by its own
// quorum, whatever else those operators have endorsed, so an update that has a rival holds up no other.
type tally struct {
	proofs
	marks    []*mark                         // by index in the bundle; nil where the operator has not marked the update there
	endorsed [roster.MaxSeats]wire.Selection // the items that each seat has endorsed
	offered  [roster.MaxSeats]int            // how many items each seat has had this operator check
	complete wire.Selection                  // the items that nine have endorsed
	handed   wire.Selection                  // the complete items whose marks have been told so
}

func (ms *Marks) newTally(b *lanes.Bundle) *tally {
	return &tally{proofs: proofs{Subtrees: wire.Subtrees{Bundle: b.Bundle}, size: ms.session.Size}, marks: make([]*mark, b.Len())}
}

// mostOffers bounds the endorsements that one seat can have checked for a bundle, as a multiple of the bundle's items.
// A few bytes can name hundreds of items, and so cost hundreds of hashes. An honest operator names an item again only
// after a restart.
const mostOffers = 3

// Arrived begins to count the endorsements of a bundle that has come, unless that has begun.
func (ms *Marks) Arrived(b *lanes.Bundle) {
	if tag := b.Key().Tag(); b.Class() == lanes.Updates && ms.tallies[tag] == nil {
		ms.tallies[tag] = ms.newTally(b)
	}
}

// Dropped stops counting for a bundle that the log is done with.
func (ms *Marks) Dropped(b *lanes.Bundle) { delete(ms.tallies, b.Key().Tag()) }

// tallyOf returns the tally of a bundle of updates. It returns a new, empty one if the bundle has been dropped, or if
// its seat has made another bundle with the same tag.
func (ms *Marks) tallyOf(b *lanes.Bundle) *tally {
	if t := ms.tallies[b.Key().Tag()]; t != nil && t.Bundle.Key() == b.Key() {
		return t
	}
	return ms.newTally(b)
}

// markIn returns the mark of one of a tally's updates, or nil if that has none.
func (ms *Marks) markIn(t *tally, item int) *mark {
	if m := t.marks[item]; m != nil && m.rivals != nil {
		return m
	}
	return ms.marks.Get(t.Bundle.Digests()[item])
}

// Count takes the fast-path endorsements of a verified batch. An endorsement that arrives before its bundle is dropped.
// The update then gets its certificate from the executor instead.
func (ms *Marks) Count(b *wire.Batch) {
	seat := b.Header.Seat
	for i, e := range b.FastPath {
		t := ms.tallies[e.Bundle]
		if t == nil || e.Items.Without(t.endorsed[seat].With(t.complete)).Len() == 0 || t.offered[seat] >= mostOffers*e.Bundle.Count {
			continue
		}
		if t.offered[seat] += e.Items.Len(); !slices.Equal(e.Roots, t.Endorsement(e.Items).Roots) {
			continue
		}
		t.endorsed[seat], t.runs[seat] = t.endorsed[seat].With(e.Items), append(t.runs[seat], b.Runs(i)...)
		t.complete = wire.Common(t.endorsed[:], ms.session.Size.Quorum())
		ms.certify(t)
	}
}

// certify gives a certificate to each update that a quorum have endorsed, if this operator has marked it.
func (ms *Marks) certify(t *tally) {
	news := t.complete.Without(t.handed)
	if 2*news.Len() > len(t.marks) {
		ms.warm(t.Bundle.Updates, certificate)
	}
	var fresh wire.Selection
	for i := range news.Indexes() {
		m := ms.markIn(t, i)
		if m == nil {
			continue
		}
		if t.handed.Add(i); m.isCertified() {
			continue
		}
		m.tally, m.index = t, i
		fresh.Add(i)
		ms.noteCertified(m)
	}
	if fresh.Len() > 0 {
		ms.Certified = append(ms.Certified, &Certified{updates: t.Bundle.Updates, items: fresh, proofs: t.proofs.copy()})
	}
}

func (ms *Marks) noteCertified(m *mark) {
	name := m.Record.Slot().Name
	if newest := ms.certified.Get(name); newest == nil || newest.Record.Version < m.Record.Version {
		ms.certified.Set(name, m)
	}
	ms.session.Counters.FastPath++
}

// Adopt takes a verified certificate from a peer. A fast-path certificate of this epoch shows that five honest
// operators have checked its update. So an operator that has missed the versions before can mark that update good
// without them, and then check the next.
func (ms *Marks) Adopt(c *cert.Certified) {
	q := c.Certificate
	if q == nil || q.Entry != cert.FastPathEntry(c.Record) || !ms.session.Owns(q.Members[0].Header) || !ms.mayMarkGood(c.Record) {
		return
	}
	m, fresh := ms.good(c.Record, ms.session.Self)
	if fresh {
		ms.store(m)
	}
	if !m.isCertified() {
		m.quorum = q
		ms.Certified = append(ms.Certified, &Certified{updates: []*record.Record{m.Record}, items: wire.All(1), made: map[int]*cert.Certified{0: m.certificate()}})
		ms.noteCertified(m)
	}
}

// certificate returns the certificate of a mark that isCertified. Most operators are never asked for a given
// certificate, so it is built on first use.
func (m *mark) certificate() *cert.Certified {
	if m.quorum == nil {
		m.quorum = m.tally.quorumOf(m.index)
	}
	return &cert.Certified{Record: m.Record, Certificate: m.quorum}
}

// IsCertified reports whether a record of a slot, or of a later version, has been certified on the fast path and is not in the ledger yet.
func (ms *Marks) IsCertified(slot record.Slot) bool {
	m := ms.certified.Get(slot.Name)
	return m != nil && m.Record.Version >= slot.Version
}

// Certificate returns the newest record of a slot's name that has been certified on the fast path, unless that is older than the slot.
func (ms *Marks) Certificate(slot record.Slot) *cert.Certified {
	if ms.IsCertified(slot) {
		return ms.certified.Get(slot.Name).certificate()
	}
	return nil
}

// Certificates returns all the fast-path certificates of records that are not in the ledger.
func (ms *Marks) Certificates() (all []*cert.Certified) {
	for _, m := range ms.all {
		if m.isCertified() {
			all = append(all, m.certificate())
		}
	}
	return all
}

// CertifiedIn returns the updates of a bundle for which this operator has received a quorum of endorsements.
func (ms *Marks) CertifiedIn(b *lanes.Bundle) wire.Selection {
	if t := ms.tallies[b.Key().Tag()]; t != nil {
		return t.complete
	}
	return wire.Selection{}
}
