package wire

import (
	"errors"
	"iter"
	"maps"
	"math/bits"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A BundleTag is a shortened BundleKey, by which an Endorsement names its bundle. A collision does no harm, because the
// endorsement counts only if the bundle leads to its signed roots. A seat that makes two bundles with one tag delays
// only writes that it could have dropped anyway.
type BundleTag struct {
	Seat, Count int
	ID          [8]byte
}

// Tag returns the key's short form.
func (k BundleKey) Tag() BundleTag { return BundleTag{k.Seat, k.Count, [8]byte(k.ID[:])} }

// An Endorsement is the short form, in a Batch, of the fast-path entries for some updates of one bundle.
//
// The entries are cut, in the bundle's order, into runs whose lengths are descending powers of two: 13 make runs of 8,
// 4 and 1. Each run is a subtree of the batch's Merkle tree, and is the same in the batches of all who endorse the same
// items.
type Endorsement struct {
	Bundle BundleTag
	Items  Selection
	Roots  []record.Digest // of the runs. Only these are signed, so the receiver must check that the items hash to them
}

func (e *Endorsement) Code(c *codec.Codec) {
	codec.Uint(c, &e.Bundle.Seat, roster.MaxSeats-1)
	codec.Uint(c, &e.Bundle.Count, MaxBundle)
	c.Fixed(e.Bundle.ID[:])
	e.Items.CodeFor(c, e.Bundle.Count)
	runs := bits.OnesCount(uint(e.Items.Len()))
	if c.Reading() {
		e.Roots = make([]record.Digest, runs)
	}
	if runs == 0 || runs != len(e.Roots) {
		c.Fail(errors.New("an endorsement must have some items, and one root for each run of them"))
	}
	for i := range e.Roots {
		e.Roots[i].Code(c)
	}
}

// runs cuts a selection as an Endorsement does.
func (s Selection) runs() iter.Seq[Selection] {
	return func(yield func(Selection) bool) {
		for rest := s; rest != (Selection{}); {
			run := rest.first(1 << (bits.Len(uint(rest.Len())) - 1))
			if rest = rest.Without(run); !yield(run) {
				return
			}
		}
	}
}

// first returns the lowest so many of the items picked.
func (s Selection) first(count int) Selection {
	for i, word := range s {
		for extra := bits.OnesCount64(word) - count; extra > 0; extra-- {
			word &^= 1 << (bits.Len64(word) - 1)
		}
		s[i], count = word, count-bits.OnesCount64(word)
	}
	return s
}

// A SignedRun is one run of one operator's Endorsement.
type SignedRun struct {
	Items Selection
	above cert.Member // has the index of the run's first entry, and the path from the run's root
}

// Subtrees works out the subtrees for the runs of one bundle's updates. It remembers them, since most operators endorse the same items.
type Subtrees struct {
	Bundle *Bundle
	known  map[Selection]merkle.Tree
	last   Endorsement
}

func (s *Subtrees) of(run Selection) merkle.Tree {
	if s.known == nil {
		s.Bundle.hash.Do(s.Bundle.identify)
		s.known = maps.Clone(s.Bundle.subtrees)
	}
	if s.known[run] == nil {
		s.known[run] = s.Bundle.subtree(run)
	}
	return s.known[run]
}

func (b *Bundle) subtree(run Selection) merkle.Tree {
	leaves := make([]record.Digest, 0, run.Len())
	for i := range run.Indexes() {
		entry := cert.FastPathEntry(b.Updates[i])
		leaves = append(leaves, entry.Hash())
	}
	return merkle.New(leaves)
}

// hashUsualRuns computes in advance the subtrees for an endorsement of all the bundle's updates, which is the usual
// one. It runs when the bundle is first hashed, off the loop.
func (b *Bundle) hashUsualRuns() {
	b.subtrees = map[Selection]merkle.Tree{}
	for run := range All(len(b.Updates)).runs() {
		b.subtrees[run] = b.subtree(run)
	}
}

// Endorsement returns what stands for the fast-path entries of some of the bundle's updates. It must not be modified.
func (s *Subtrees) Endorsement(items Selection) Endorsement {
	if items == s.last.Items && s.last.Roots != nil {
		return s.last
	}
	e := Endorsement{Bundle: s.Bundle.Key().Tag(), Items: items}
	for run := range items.runs() {
		e.Roots = append(e.Roots, s.of(run).Root())
	}
	s.last = e
	return e
}

// Member returns the Merkle proof that a run's signer has endorsed one of its items on the fast path.
func (s *Subtrees) Member(run SignedRun, item int) cert.Member {
	index := run.Items.Len() - run.Items.Without(All(item)).Len()
	return cert.Member{Header: run.above.Header, Index: run.above.Index + index, Path: slices.Concat(s.of(run.Items).Path(index), run.above.Path)}
}

// Endorsement is Subtrees.Endorsement for a caller that has no more use for the subtrees.
func (b *Bundle) Endorsement(items Selection) Endorsement {
	return (&Subtrees{Bundle: b}).Endorsement(items)
}
