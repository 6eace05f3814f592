// Package ballot counts the operators' votes on one subject, until a quorum of them agree.
package ballot

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A Vote is one entry of a verified batch.
type Vote struct {
	Batch *wire.Batch
	Index int
}

// Entry returns what was said.
func (v Vote) Entry() cert.Entry { return v.Batch.Entries[v.Index] }

// Seat returns who said it.
func (v Vote) Seat() int { return v.Batch.Header.Seat }

// Signed returns the vote in a form that does not need its batch.
func (v Vote) Signed() cert.Signed { return v.Batch.Signed(v.Index) }

// A Box holds the first vote of each seat on one subject, in one epoch. The zero Box is empty.
type Box struct {
	// Quorum is nil until nine have said the same.
	Quorum *cert.Quorum

	voters roster.Set
	votes  []cert.Signed
}

// Add counts a vote, and reports whether it completed the quorum. If the same seat has voted differently before, Add
// returns the two votes as evidence against it.
func (b *Box) Add(v Vote, size roster.Size) (completed bool, _ *cert.Evidence) {
	if b.Quorum != nil {
		b.voters = b.voters.With(v.Seat())
		return false, nil
	}
	if b.voters.Has(v.Seat()) {
		at := slices.IndexFunc(b.votes, func(s cert.Signed) bool { return s.Header.Seat == v.Seat() })
		if b.votes[at].Contradicts(v.Entry()) {
			return false, &cert.Evidence{A: b.votes[at], B: v.Signed(), Entries: true}
		}
		return false, nil
	}
	b.voters, b.votes = b.voters.With(v.Seat()), append(b.votes, v.Signed())
	if b.Quorum = Assemble(b.votes, v.Entry(), size); b.Quorum != nil {
		b.votes = nil
	}
	return b.Quorum != nil, nil
}

// Len returns how many seats have voted.
func (b *Box) Len() int { return b.voters.Len() }

// Has reports whether a seat has voted.
func (b *Box) Has(seat int) bool { return b.voters.Has(seat) }

// Assemble builds a quorum for entry e out of the votes of distinct seats. It returns nil if too few of the votes are
// for e.
func Assemble(votes []cert.Signed, e cert.Entry, size roster.Size) *cert.Quorum {
	if len(votes) < size.Quorum() {
		return nil
	}
	members := make([]cert.Member, 0, size.Quorum())
	for i := range votes {
		if votes[i].Entry == e && len(members) < size.Quorum() {
			members = append(members, votes[i].Member)
		}
	}
	if len(members) < size.Quorum() {
		return nil
	}
	slices.SortFunc(members, func(a, b cert.Member) int { return a.Header.Seat - b.Header.Seat })
	return &cert.Quorum{Entry: e, Members: members}
}
