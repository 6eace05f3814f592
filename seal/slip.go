package seal

import (
	"bytes"
	"crypto/sha256"

	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/simd"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Two thirds of a small claim's envelope are commitments and wrapped shares, of which an operator needs only its own.
// So a seat sends each peer a slip: the envelope with the root of a tree over the commitments, that peer's wrapped
// share, and the path of its commitment. When an operator passes an envelope on to a third operator, it sends the bare
// form, which has the root alone. An envelope's first byte says which form it has.
const (
	// flat is the form of protocol 3, which stored bundles may still hold. Its wrapping depends on the commitments themselves, so it cannot be cut.
	flat = iota
	whole
	bare // A slip has this plus the length of its path.

	deepest    = 4 // a path among roster.MaxSeats
	rootEnd    = commitmentsAt + sha256.Size
	slipPathAt = rootEnd + ShareSize
)

// A Path shows that a share belongs to an envelope, to an operator that has only the root.
type Path []record.Digest

func (e Envelope) form() int {
	if len(e) < pointAt {
		return flat
	}
	return int(e[0])
}

// hasCommitments reports whether e is as its claimant made it.
func (e Envelope) hasCommitments() bool { return e.form() <= whole }

// seats returns the number of seats that e is sealed for. It must not be flat.
func (e Envelope) seats() roster.Size { return roster.Size(e[1]) }

// bodyAt returns where the body begins, which may be beyond the end if e is malformed.
func (e Envelope) bodyAt(size roster.Size) int {
	switch e.form() {
	case flat, whole:
		return bodyAt(size)
	case bare:
		return rootEnd
	}
	return rootEnd + ShareSize + (e.form()-bare)*sha256.Size
}

// commitments appends the commitments of an envelope that has them.
func (e Envelope) commitments(to []record.Digest, size roster.Size) []record.Digest {
	for seat := range int(size) {
		to = append(to, *e.commitment(seat))
	}
	return to
}

func (e Envelope) root() record.Digest {
	if e.form() == whole {
		return merkle.Root(e.commitments(make([]record.Digest, 0, roster.MaxSeats), e.seats()))
	}
	return record.Digest(e[commitmentsAt:])
}

// slipPath appends the path in a slip.
func (e Envelope) slipPath(to Path) Path {
	for i := range e.form() - bare {
		to = append(to, record.Digest(e[slipPathAt+i*sha256.Size:]))
	}
	return to
}

// proves reports whether a share is the one that e commits a seat to. The path is needed only if e has been cut.
func (e Envelope) proves(seat int, share *Share, path Path) bool {
	if e.hasCommitments() {
		return e.commit(seat, share) == *e.commitment(seat)
	}
	return merkle.Check(e.root(), e.commit(seat, share), seat, int(e.seats()), path)
}

// Identity is the same for all forms of an envelope, and so it is what operators know it by. It covers all but the wrapped shares.
func (e Envelope) Identity() record.Digest {
	if e.form() == flat || e.CheckAnyForm(e.seats()) != nil {
		return e.Digest()
	}
	return e.identityUnder(e.root())
}

// Identities returns the Identity of each envelope, and is several times quicker for those that have been cut.
func Identities(envelopes []Envelope) []record.Digest {
	b := benches.Get().(*bench)
	defer benches.Put(b)
	identities := make([]record.Digest, len(envelopes))
	for i, e := range envelopes {
		if e.hasCommitments() || e.CheckAnyForm(e.seats()) != nil {
			identities[i] = e.Identity()
		} else {
			b.hasher.Add(&identities[i], identityPurpose, e[1:rootEnd], e.body(e.seats()))
		}
	}
	b.hasher.Flush()
	return identities
}

func (e Envelope) identityUnder(root record.Digest) record.Digest {
	return hash(identityPurpose, e[1:commitmentsAt], root[:], e.body(e.seats()))
}

// A Hashed is an envelope with all the hashes that a seat needs to take it in and deal it. So those can be made once, and on any core.
type Hashed struct {
	Envelope
	digest, identity record.Digest
	tree             merkle.Tree // of the commitments, if the envelope is whole
}

// Hash works out the hashes of some envelopes, which must have passed CheckAnyForm.
func Hash(envelopes ...Envelope) []*Hashed {
	b := benches.Get().(*bench)
	defer benches.Put(b)
	all, wholes, leaves := make([]*Hashed, len(envelopes)), make([]*Hashed, 0, abreast), make([][]record.Digest, 0, abreast)
	for i, e := range envelopes {
		if all[i] = (&Hashed{Envelope: e, digest: e.Digest()}); e.form() == whole {
			wholes, leaves = append(wholes, all[i]), append(leaves, e.commitments(make([]record.Digest, 0, simd.TreeSize(int(e.seats()))), e.seats()))
		} else {
			all[i].identity = e.Identity()
		}
	}
	for i, tree := range b.hasher.Trees(leaves) {
		wholes[i].tree, wholes[i].identity = tree, wholes[i].identityUnder(tree.Root())
	}
	return all
}

// Digest returns the envelope's digest.
func (h *Hashed) Digest() record.Digest { return h.digest }

// Identity returns the envelope's identity.
func (h *Hashed) Identity() record.Digest { return h.identity }

// In returns the envelope as another copy of it has it, which must have the same identity. The result keeps none of
// h's memory, and Slips leaves it whole.
func (h *Hashed) In(other Envelope) *Hashed {
	if bytes.Equal(h.Envelope, other) {
		return &Hashed{Envelope: other, digest: h.digest, identity: h.identity}
	}
	return &Hashed{Envelope: other, digest: other.Digest(), identity: h.identity}
}

// Slips returns a seat's slip of each envelope. One that is not whole is left as it is.
func Slips(envelopes []*Hashed, seat int) []Envelope {
	size := 0
	for _, e := range envelopes {
		if e.tree != nil {
			size += rootEnd + ShareSize + deepest*sha256.Size + len(e.body(e.seats()))
		}
	}
	slips, buf := make([]Envelope, len(envelopes)), make(Envelope, 0, size)
	var path [deepest]record.Digest
	for i, e := range envelopes {
		if slips[i] = e.Envelope; e.tree != nil {
			at := len(buf)
			buf = e.appendCut(buf, e.tree.Root(), e.wrapped(seat, e.seats())[:], e.tree.AppendPath(path[:0], seat))
			slips[i] = buf[at:len(buf):len(buf)]
		}
	}
	return slips
}

// CopyFor returns what a seat can use of e: its slip if e is whole, and otherwise the bare envelope. It must have passed CheckAnyForm.
func (e Envelope) CopyFor(seat int) Envelope {
	switch e.form() {
	case flat, bare:
		return e
	case whole:
		return Slips(Hash(e), seat)[0]
	}
	return e.appendCut(make(Envelope, 0, rootEnd+len(e.body(e.seats()))), e.root(), nil, nil)
}

func (e Envelope) appendCut(to Envelope, root record.Digest, wrapped []byte, path Path) Envelope {
	to = append(append(to, byte(bare+len(path))), e[1:commitmentsAt]...)
	to = append(append(to, root[:]...), wrapped...)
	for i := range path {
		to = append(to, path[i][:]...)
	}
	return append(to, e.body(e.seats())...)
}
