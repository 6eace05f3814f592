package record

import "github.com/ark-registry/ark/internal/codec"

// Reading a name before claiming it would tell a server which name is wanted. So a claim in format 2 is signed without
// its place in the name's history, and the operators fill that in. Such a claim could be replayed after every release.
// To prevent that, it states a checkpoint, and may follow only a release from before that checkpoint. The operators
// date each release for this purpose. This file has the parts of a record that they fill in. See
// journal/claims-without-a-link.md.

// isMovable reports whether t is a claim whose signatures leave out its Version, Prev and Freed.
func (t *Content) isMovable() bool {
	return t.Format == Format2 && t.Tenure.IsZero() && !t.Owner.IsNobody()
}

// unplaced returns t as its owner signs it.
func (t Content) unplaced() Content {
	if t.isMovable() {
		t.Version, t.Prev, t.Freed = 1, Digest{}, 0
	}
	return t
}

// MayFollow reports whether the claim t may be placed after a record, which may be nil. That must be a release, dated
// below the claim's Since.
func (t *Content) MayFollow(release *Record) bool {
	return t.isMovable() && release.Released() && release.ReleasedIn < t.Since
}

// PlacedAfter returns a claim as the version after a release that it MayFollow. Its signatures stay good.
func (r *Record) PlacedAfter(release *Record) *Record {
	placed := *r
	placed.Version, placed.Prev, placed.Freed = release.Version+1, release.digest, release.ReleasedIn
	return placed.encoded()
}

// Dated returns a release with the date that operators give it, which is the number of the checkpoint that will list
// it. Two releases of a name in one checkpoint get different dates, or the claim between them could follow both.
func (r *Record) Dated(checkpoint uint64) *Record {
	dated := *r
	dated.ReleasedIn = max(checkpoint, r.Freed+1)
	return dated.encoded()
}

// AsSigned returns r without what operators fill in: a claim of format 2 as version 1, and a release with no date.
func (r *Record) AsSigned() *Record {
	if r.ReleasedIn == 0 && (r.Version == 1 || !r.isMovable()) {
		return r
	}
	signed := Record{Content: r.unplaced(), Shares: r.Shares, name: r.name}
	return signed.encoded()
}

// SameButForDate reports whether two records are the same, apart from a release's date. A release gets a new date if a
// rescue has lost it and it is submitted again.
func (r *Record) SameButForDate(other *Record) bool {
	return r.digest == other.digest || r.Released() && r.AsSigned().digest == other.AsSigned().digest
}

// encoded brings the bytes and the digest of r up to date with its fields.
func (r *Record) encoded() *Record {
	r.raw = codec.Append(make([]byte, 0, len(r.raw)+2*len(r.Prev)), codec.Func(r.layout))
	r.digest = Sum(r.raw)
	return r
}

// SameSlot reports whether two records of one name compete for one version. A claim that is sent as version 1 also
// competes with each claim that has followed a release which it MayFollow.
func (t *Content) SameSlot(u *Content) bool {
	if t.Version > u.Version {
		t, u = u, t
	}
	if t.Version == 1 && u.Version > 1 {
		return t.isMovable() && u.isMovable() && u.Freed < t.Since
	}
	return t.Version == u.Version && t.Prev == u.Prev
}

// ComesFrom reports whether r goes back to the given claim: it is that claim, wherever it was placed, or a later
// version of its tenure, or the release that ends that. No history is needed to tell. It is false for a claim of format
// 1.
func (r *Record) ComesFrom(claim *Record) bool {
	tenure := r.Tenure
	if r.isMovable() {
		tenure = r.HeldUnder()
	}
	return claim.isMovable() && tenure == claim.tenureAfter(r.Freed)
}
