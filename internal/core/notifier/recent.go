package notifier

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// recent holds the records that have won their slots, or have been certified on the fast path, and that the ledger does not have yet.
type recent struct {
	versions world.Table[record.NameHash, *version] // the highest of each name
	currency currency
}

// A version is one record that the ledger does not have yet. A slot has two if its record was certified on the fast
// path and has also been drawn.
type version struct {
	number  uint64
	list    list
	index   int
	before  *version
	retired bool // its certificate has been found to be of no use
}

// A list is some records that get their certificates together.
type list interface {
	Record(index int) *record.Record
	IsCertified() bool
	Certificate(index int) *cert.Certified
}

// add records the slots of a list of records. If they are only some of that list, indexes gives their places in it.
func (rs *recent) add(l list, slots []record.Slot, indexes []int) {
	versions := make([]version, len(slots))
	rs.versions.Warm(len(slots), func(i int) record.NameHash { return slots[i].Name })
	for i, slot := range slots {
		v := &versions[i]
		if *v = (version{number: slot.Version, list: l, index: i, before: rs.versions.Get(slot.Name)}); indexes != nil {
			v.index = indexes[i]
		}
		if v.before == nil || v.before.number <= v.number {
			rs.versions.Set(slot.Name, v)
			continue
		}
		after := v.before
		for after.before != nil && after.before.number > v.number {
			after = after.before
		}
		v.before, after.before = after.before, v
	}
}

// dropLanded forgets the records of a checkpoint's slots, which must be in order. From now on their proofs come from
// the ledger.
func (rs *recent) dropLanded(slots []record.Slot) {
	for some := range slices.Chunk(slots, warmedAtOnce) {
		rs.versions.Warm(len(some), func(i int) record.NameHash { return some[i].Name })
		for i, slot := range some {
			if i+1 < len(some) && some[i+1].Name == slot.Name {
				continue
			}
			v := rs.versions.Get(slot.Name)
			if v == nil || v.number <= slot.Version {
				rs.versions.Delete(slot.Name)
				continue
			}
			for v.before != nil && v.before.number > slot.Version {
				v = v.before
			}
			v.before = nil
		}
	}
}

// newest returns the highest version of a name that has won or has been certified.
func (b *board) newest(name record.NameHash) uint64 {
	if v := b.versions.Get(name); v != nil {
		return v.number
	}
	return b.ledger.Newest(name).Slot.Version
}

// inLedger reports whether the ledger has a record of a slot, or of a later version. It may say no while a Land is on its way.
func (b *board) inLedger(slot record.Slot) bool {
	for v := b.versions.Get(slot.Name); v != nil; v = v.before {
		if v.number <= slot.Version {
			return false
		}
	}
	return b.ledger.Newest(slot.Name).Slot.Version >= slot.Version
}

// firstCertified returns a slot's record, or failing that the next version that has a certificate, or nil.
func (rs *recent) firstCertified(slot record.Slot) (found *version) {
	for v := rs.versions.Get(slot.Name); v != nil && v.number >= slot.Version; v = v.before {
		if !v.retired && v.list.IsCertified() {
			found = v
		}
	}
	return found
}

// certificateOf returns a version's certificate. If a client would refuse that, it returns nil, and marks the version
// as retired.
func (b *board) certificateOf(v *version) *cert.Certified {
	c := v.list.Certificate(v.index)
	if v.retired = !b.currency.holds(b.verifier, c.Certificate); v.retired {
		return nil
	}
	return c
}

// A currency checks whether a client will accept a certificate. It will not if the roster has since lost a signer's
// key, and the request must then wait for the next checkpoint. All the certificates of one list of winners share their
// members, so the last good one is remembered.
type currency struct {
	first  *cert.Member
	roster *roster.Roster
}

// holds reports whether a client will accept a quorum. It is true of the nil Quorum, which an import's checkpoint has.
func (c *currency) holds(v *cert.Verifier, q *cert.Quorum) bool {
	if q == nil {
		return true
	}
	asked := currency{&q.Members[0], v.Roster()}
	if asked != *c && v.Retired(q) {
		return false
	}
	*c = asked
	return true
}
