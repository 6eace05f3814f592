package forwarding

import "context"

type unlinkedKey struct{}

// Unlinked returns a context under which Client.Versions does not check its digest. The records of a page then still
// follow each other, but may all be forged. It is for a gateway that reads ahead, and will use a page only once a
// trusted record has named the digest of its first.
func Unlinked(ctx context.Context) context.Context {
	return context.WithValue(ctx, unlinkedKey{}, true)
}

// IsUnlinked reports whether a context comes from Unlinked.
func IsUnlinked(ctx context.Context) bool { return ctx.Value(unlinkedKey{}) != nil }
