package record

import "slices"

// This file says what a name's newest record means. All code that decides whether a name is free, whether a change is
// needed or who may make it calls these functions, so a new field of a record needs handling in only one place.

// Held reports whether r gives its name an owner. A nil record stands for a name that has never been claimed.
func (r *Record) Held() bool { return r != nil && !r.Owner.IsNobody() }

// Free reports whether anyone may claim the version after r. That is so if r is nil or a release.
func (r *Record) Free() bool { return !r.Held() }

// Released reports whether r, which may be nil, gives its name up.
func (r *Record) Released() bool { return r != nil && r.Owner.IsNobody() }

// SameState reports whether two versions leave a name with the same owner, data, memo and extensions, wherever they stand in its history.
func (t *Content) SameState(u *Content) bool {
	return t.SameAsked(u) && t.Extensions.Equal(u.Extensions)
}

// SameContent reports whether two records are the same request for the same version. Their signatures may differ, since those who
// share a name can each sign that change with another choice of keys.
func (t *Content) SameContent(u *Content) bool {
	return t.Request == u.Request && t.SameChange(u) && t.Extensions.Equal(u.Extensions)
}

// Signer returns the owner that must sign t, given the record before it (nil for version 1). A claim is signed by the owner that it
// names, and any other record by the owner that it follows.
func (t *Content) Signer(prev *Record) Owner {
	if prev.Free() {
		return t.Owner
	}
	return prev.Owner
}

// CanSign reports whether keys include enough of the owner's keys to sign for it. It is false if the owner is nobody.
func (o Owner) CanSign(keys []PublicKey) bool {
	held := 0
	for _, key := range o.Keys {
		if slices.Contains(keys, key) {
			held++
		}
	}
	return !o.IsNobody() && held >= o.Threshold
}

// PublicKeys returns the public halves of signers.
func PublicKeys(signers []Signer) []PublicKey {
	public := make([]PublicKey, len(signers))
	for i, signer := range signers {
		public[i] = signer.Public()
	}
	return public
}
