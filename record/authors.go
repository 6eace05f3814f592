package record

import (
	"bytes"
	"slices"
)

// SignedBy reports whether one of keys is among those that have signed r.
func (r *Record) SignedBy(registry Digest, keys []PublicKey) bool {
	message := r.Message(registry)
	return slices.ContainsFunc(keys, func(key PublicKey) bool {
		return slices.ContainsFunc(r.Shares, func(s OwnerSignature) bool { return key.Verify(message, &s.Signature) })
	})
}

// SameAsked reports whether two versions leave a name with the same owner, data and memo. Unlike SameState it ignores
// the extensions, which a writer works out as it signs.
func (t *Content) SameAsked(u *Content) bool {
	return t.Owner.Equal(u.Owner) && bytes.Equal(t.Data, u.Data) && bytes.Equal(t.Memo, u.Memo)
}

// SameChange reports whether two records make the same change to the same version, even if they come from different
// requests.
func (t *Content) SameChange(u *Content) bool {
	return t.Name == u.Name && t.SameSlot(u) && t.SameAsked(u)
}

// SameRequest reports whether two records come from the same request, apart from the fields that operators fill in.
// Format 1 has no request id, so there only the signatures can tell two requests apart.
func (r *Record) SameRequest(other *Record) bool {
	if !r.Request.IsZero() {
		return r.SameContent(&other.Content)
	}
	return r.AsSigned().digest == other.AsSigned().digest
}
