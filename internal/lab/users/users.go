// Package users has what the labs' loads are made of: owners who share some keys, the names that they fight over, and how a call's end
// is recorded. Each lab adds its own mix of calls, which is its workload.
package users

import (
	"slices"

	"github.com/ark-registry/ark/record"
)

// Owners share some keys, so that any of them can write any of their names.
type Owners struct {
	Keys     []record.PrivateKey
	registry record.Digest
	intN     func(int) int
}

// NewOwners makes eight keys. Its choices among them come from intN, which must be safe for concurrent use.
func NewOwners(registry record.Digest, intN func(int) int) *Owners {
	o := &Owners{registry: registry, intN: intN}
	for range 8 {
		o.Keys = append(o.Keys, record.GenerateKey())
	}
	return o
}

// Draw returns an owner with from one to most of the keys, of which half, rounded up, must sign.
func (o *Owners) Draw(most int) record.Owner {
	first, count := o.intN(len(o.Keys)), 1+o.intN(most)
	owner := record.Owner{Threshold: (count + 1) / 2}
	for i := range count {
		owner.Keys = append(owner.Keys, o.Keys[(first+i)%len(o.Keys)].Public())
	}
	return owner
}

// CanFollow reports whether they can write the version after r, which may be nil. They cannot if a liar has claimed the name.
func (o *Owners) CanFollow(r *record.Record) bool {
	return r.Free() || slices.ContainsFunc(o.Keys, func(k record.PrivateKey) bool { return k.Public() == r.Owner.Keys[0] })
}

// Steal returns the version after prev with a thief as its owner, and the thief's signature in place of each of the true owner's.
func (o *Owners) Steal(next record.Content, prev *record.Record, thief record.PrivateKey) (record.Content, []record.OwnerSignature) {
	next.Owner = record.Sole(thief.Public())
	shares := make([]record.OwnerSignature, prev.Owner.Threshold)
	for i := range shares {
		shares[i] = record.OwnerSignature{Key: i, Signature: thief.Sign(next.Message(o.registry))}
	}
	return next, shares
}
