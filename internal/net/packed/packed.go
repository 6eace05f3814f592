// Package packed is the form in which an answer to lookups travels. It leaves out all that the reader can work out: what the statements
// have in common, the leaf of a record that is sent, and every hash of the tree that follows from another path, is zero, or is known from
// an earlier answer.
//
// Unpacking gives back a cert.Answer, and verifies nothing. So a fault here can make an answer fail, but cannot make a false one pass.
package packed

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	hashSize    = len(record.Digest{})
	maxDepth    = 8 * hashSize
	maxAskPath  = 32
	maxSiblings = cert.MaxQuestion * maxDepth
)

// An Answer is a cert.Answer without its checkpoint, which the reader may have already.
type Answer struct {
	Index      int
	Path       []record.Digest
	Roster     uint64 // of every statement
	Asks       int    // likewise
	Statements []Statement
	Items      []Item
	// Siblings are the hashes that the paths need, in the order of a walk from left to right. Hashes that are zero are
	// left out. For each of those, Empty has the number of Siblings since the previous zero.
	Siblings []byte
	Empty    []int
}

// Code reads or writes the binary layout.
func (p *Answer) Code(c *codec.Codec) {
	codec.Uint(c, &p.Index, cert.MaxQuestion-1)
	codec.List(c, &p.Path, maxAskPath, (*record.Digest).Code)
	c.Uint64(&p.Roster)
	codec.Uint(c, &p.Asks, cert.MaxQuestion)
	codec.List(c, &p.Statements, roster.MaxSeats, (*Statement).Code)
	codec.List(c, &p.Items, cert.MaxQuestion, (*Item).Code)
	c.Bytes(&p.Siblings, maxSiblings*hashSize)
	codec.List(c, &p.Empty, maxSiblings, func(gap *int, c *codec.Codec) { codec.Uint(c, gap, maxSiblings) })
}

// A Statement holds the fields of one operator's cert.Statement that can differ between the operators of an answer.
type Statement struct {
	Seat       int
	Same       bool // its checkpoint and exceptions are those of the statement before, and are left out
	Checkpoint uint64
	Exceptions []cert.Exception
	Signature  record.Signature
}

// Code reads or writes the binary layout.
func (s *Statement) Code(c *codec.Codec) {
	head := 2 * s.Seat
	if s.Same {
		head++
	}
	if codec.Uint(c, &head, 2*roster.MaxSeats-1); c.Reading() {
		s.Seat, s.Same = head/2, head%2 == 1
	}
	if !s.Same {
		c.Uint64(&s.Checkpoint)
		codec.List(c, &s.Exceptions, cert.MaxQuestion, (*cert.Exception).Code)
	}
	c.Fixed(s.Signature[:])
}

// An Item is a cert.Item without its siblings.
type Item struct {
	Position    int
	Depth       int // of its path
	Record      *record.Record
	Certificate *cert.Quorum
	End         *cert.Leaf // left out if it is the record's own
}

func (it *Item) endsAtRecord() bool { return it.Record != nil && it.Certificate == nil }

// Code reads or writes the binary layout.
func (it *Item) Code(c *codec.Codec) {
	codec.Uint(c, &it.Position, cert.MaxQuestion-1)
	codec.Uint(c, &it.Depth, maxDepth)
	codec.Optional(&it.Record, c)
	codec.Optional(&it.Certificate, c)
	if !it.endsAtRecord() {
		codec.Optional(&it.End, c)
	}
}

// Pack packs the answer to an ask for some names. known says for each how many levels of the checkpoint's tree the reader has, and may
// be nil. The result is nil if the statements are not of one question, or the paths not of one tree.
func Pack(a *cert.Answer, names []record.NameHash, known []byte) *Answer {
	p := &Answer{Index: a.Index, Path: a.Path, Statements: make([]Statement, len(a.Statements)), Items: make([]Item, len(a.Items))}
	before := new(cert.Statement)
	for i, s := range a.Statements {
		if i > 0 && (s.Roster != before.Roster || s.Question != before.Question) {
			return nil
		}
		p.Statements[i] = Statement{Seat: s.Seat, Same: true, Signature: s.Signature}
		if s.Checkpoint != before.Checkpoint || !slices.Equal(s.Exceptions, before.Exceptions) {
			p.Statements[i] = Statement{s.Seat, false, s.Checkpoint, s.Exceptions, s.Signature}
		}
		p.Roster, p.Asks, before = s.Roster, s.Asks, s
	}
	for i, it := range a.Items {
		p.Items[i] = Item{Position: it.Position, Depth: len(it.Path.Siblings) / hashSize, Record: it.Record, Certificate: it.Certificate}
		if !p.Items[i].endsAtRecord() {
			p.Items[i].End = it.Path.End
		}
	}
	paths, err := sortPaths(a.Items, names, known)
	if err != nil {
		return nil
	}
	unknown := 0
	for _, path := range paths {
		unknown += max(0, path.depth()-path.known)
	}
	p.Siblings = make([]byte, 0, unknown*hashSize)
	if len(paths) > 0 && !(&packer{Answer: p}).walk(paths, 0) {
		return nil
	}
	return p
}

var errMisfit = fmt.Errorf("%w: a packed answer does not fit its ask", cert.ErrInvalid)

// Unpack returns the answer to an ask, as of a checkpoint. known is what Pack was given, and top is where those levels are. Both may be nil.
func (p *Answer) Unpack(ask *cert.Ask, checkpoint *cert.CertifiedCheckpoint, known []byte, top *cert.Top) (*cert.Answer, error) {
	if checkpoint == nil || len(p.Items) > len(ask.Names) {
		return nil, errMisfit
	}
	a := &cert.Answer{Index: p.Index, Path: p.Path, Checkpoint: checkpoint, Items: make([]cert.Item, len(p.Items))}
	leaf := (&cert.Question{Asks: []cert.ShortAsk{ask.Short()}}).Tree().Root()
	question, fits := merkle.Climb(leaf, p.Index, p.Asks, p.Path)
	if !fits && len(p.Statements) > 0 {
		return nil, errMisfit
	}
	statements := make([]cert.Statement, len(p.Statements))
	next := cert.Statement{Shard: checkpoint.Shard, Roster: p.Roster, Asks: p.Asks, Question: question}
	for i, s := range p.Statements {
		if next.Seat, next.Signature = s.Seat, s.Signature; !s.Same {
			next.Checkpoint, next.Exceptions = s.Checkpoint, s.Exceptions
		}
		statements[i], a.Statements = next, append(a.Statements, &statements[i])
	}
	levels := 0
	for i := range p.Items {
		levels += p.Items[i].Depth
	}
	room, ends := make([]byte, levels*hashSize), make([]cert.Leaf, len(p.Items))
	for i, it := range p.Items {
		size := it.Depth * hashSize
		path := cert.Path{Siblings: room[:size:size], End: it.End}
		if room = room[size:]; it.endsAtRecord() {
			ends[i] = cert.Leaf{Slot: it.Record.Slot(), Digest: it.Record.Digest()}
			path.End = &ends[i]
		}
		a.Items[i] = cert.Item{Position: it.Position, Path: path, Record: it.Record, Certificate: it.Certificate}
	}
	paths, err := sortPaths(a.Items, ask.Names, known)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		top.Fill(path.Siblings[:min(path.known, path.depth())*hashSize], path.name)
	}
	u := unpacker{siblings: p.Siblings, empty: p.Empty}
	if len(paths) > 0 {
		u.walk(paths, 0, false)
	}
	if u.failed || len(u.siblings)+len(u.empty) > 0 {
		return nil, errMisfit
	}
	return a, nil
}

// A path is an item's, with the name that it follows and the number of its levels that the reader has.
type path struct {
	*cert.Path
	name  *record.NameHash
	known int
}

func (p path) depth() int { return len(p.Siblings) / hashSize }

// sortPaths returns the items' paths from left to right.
func sortPaths(items []cert.Item, names []record.NameHash, known []byte) ([]path, error) {
	paths := make([]path, len(items))
	for i := range items {
		at := items[i].Position
		if uint(at) >= uint(len(names)) || len(items[i].Path.Siblings) > maxDepth*hashSize {
			return nil, errMisfit
		}
		if paths[i] = (path{Path: &items[i].Path, name: &names[at]}); at < len(known) {
			paths[i].known = int(known[at])
		}
	}
	slices.SortStableFunc(paths, func(a, b path) int { return bytes.Compare(a.name[:], b.name[:]) })
	return paths, nil
}
