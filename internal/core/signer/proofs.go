package signer

import (
	"crypto/sha256"
	"maps"
	"math"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Proofs show anybody why an operator has endorsed some records. Four liars cannot make them, so a rescue can believe a single disk.
//
// A winner is proven by the decided blocks since the checkpoint, the bundles that were due in them, and the shares that opened their
// envelopes. A fast-path update is proven by its bundle, the nine reports that mark it first, and the versions before it. A frame's
// Proofs hold only what no earlier frame does.
type Proofs struct {
	Commits []*cert.Quorum
	Blocks  []*wire.Block
	Bundles []*wire.Bundle
	Bases   []*Bases
	Reports []*wire.Report
	Before  []*record.Record

	// The operator must keep the frames from Since on, until a checkpoint has the block at Height and this frame's
	// fast-path updates.
	Since, Height uint64
}

// Bases are the shares that open the envelopes which are due in one block.
type Bases struct {
	Height uint64
	Shares []byte // see seal.Opening.AppendBasis
}

// Code reads or writes Bases as they are on disk.
func (b *Bases) Code(c *codec.Codec) {
	c.Uint64(&b.Height)
	c.Bytes(&b.Shares, math.MaxInt32)
}

// Code reads or writes Proofs as they are on disk.
func (p *Proofs) Code(c *codec.Codec) {
	const unbounded = math.MaxInt32
	codec.Pointers(c, &p.Commits, unbounded)
	codec.Pointers(c, &p.Blocks, unbounded)
	codec.Pointers(c, &p.Bundles, unbounded)
	codec.Pointers(c, &p.Bases, unbounded)
	codec.Pointers(c, &p.Reports, unbounded)
	codec.Pointers(c, &p.Before, unbounded)
	c.Uint64(&p.Since)
	c.Uint64(&p.Height)
}

// RestsOn returns the serial of the oldest frame that holds a part of this frame's proofs.
func (f *Frame) RestsOn() uint64 {
	if f.Proofs == nil {
		return f.Serial
	}
	return f.Proofs.Since
}

// A part identifies one piece of a proof: a block, a bundle or a report. Two pieces with one name would be stored as
// one, so a name is a hash that this operator has worked out, and never bytes that a peer has chosen.
type part struct {
	digest record.Digest // for a report, the hash of its batch's header, since two seats may say the very same
	index  int           // of a report in its batch
}

func blockPart(b *wire.Block) part   { return part{digest: b.Digest()} }
func bundlePart(b *wire.Bundle) part { return part{digest: b.Key().ID} }
func reportPart(r *wire.Report) part {
	return part{sha256.Sum256(codec.Append(make([]byte, 0, 160), r.Member.Header)), r.Member.Index}
}

// A prover tracks which parts of proofs the write-ahead log already holds, so that none is stored twice, and for how
// long each must be kept.
type prover struct {
	stored   map[part]uint64 // the newest frame that has each part
	needed   []need          // oldest first
	decision *cert.Quorum    // the newest nine commits
	proven   uint64          // the height of the newest decision that is stored
}

// Mute returns a signer with no key and no disk, for replays. Whatever it is given stays in its Note, and Write must
// not be called.
func Mute() *Signer { return &Signer{next: new(Frame), prover: prover{stored: map[part]uint64{}}} }

// A need says that the frames from since on must be kept, until a checkpoint has the block at height.
type need struct{ since, height uint64 }

// index notes the parts that a frame holds besides its Proofs.
func (p *prover) index(f *Frame) {
	for _, b := range f.Blocks {
		p.stored[blockPart(b)] = f.Serial
	}
	for _, b := range f.Bundles {
		p.stored[bundlePart(b)] = f.Serial
	}
}

// keep notes for how long a frame's Proofs are needed.
func (p *prover) keep(f *Frame) {
	if f.Proofs != nil && f.Proofs.Height > 0 {
		p.needed = append(p.needed, need{f.Proofs.Since, f.Proofs.Height})
	}
}

// forget drops the parts in the frames before one, which are about to be deleted.
func (p *prover) forget(floor uint64) {
	maps.DeleteFunc(p.stored, func(_ part, frame uint64) bool { return frame < floor })
}

// drop forgets the parts in a frame that will not be written.
func (p *prover) drop(serial uint64) {
	maps.DeleteFunc(p.stored, func(_ part, frame uint64) bool { return frame == serial })
}

// RecallProofs tells a new session which parts of proofs these frames already hold. Those of an earlier epoch count
// too, since they may have bundles that wait for a draw.
func (s *Signer) RecallProofs(frames []*Frame) {
	p := &s.prover
	p.needed, p.decision, p.proven = nil, nil, 0
	for _, f := range frames {
		if f.Serial >= s.givenUp {
			p.index(f)
		}
	}
	for _, f := range s.OfPresentEpoch(frames) {
		p.keep(f)
	}
}

// ProofFloor returns the oldest frame that proofs need, once a checkpoint has the blocks up to a height.
func (s *Signer) ProofFloor(height uint64) (floor uint64) {
	p := &s.prover
	p.needed, floor = slices.DeleteFunc(p.needed, func(n need) bool { return n.height <= height }), s.next.RestsOn()
	for _, n := range p.needed {
		floor = min(floor, n.since)
	}
	return floor
}

// proofs returns the Proofs of the frame that is being filled, and has them kept until a checkpoint has the block at a
// height.
func (s *Signer) proofs(height uint64) *Proofs {
	if s.next.Proofs == nil {
		s.next.Proofs = &Proofs{Since: s.next.Serial}
	}
	s.next.Proofs.Height = max(s.next.Proofs.Height, height)
	s.prover.index(s.next)
	return s.next.Proofs
}

// addNew adds some parts to a list of the proofs p, unless a frame already holds them. In that case it has p keep that
// frame alive instead.
func addNew[T any](s *Signer, p *Proofs, list *[]T, name func(T) part, items ...T) {
	for _, item := range items {
		if frame, stored := s.prover.stored[name(item)]; stored {
			p.Since = min(p.Since, frame)
		} else {
			*list, s.prover.stored[name(item)] = append(*list, item), s.next.Serial
		}
	}
}

// ProveDecision notes nine commits, with the blocks that they have decided, as proof for a rescue. The commits are
// stored only once a draw needs them.
func (s *Signer) ProveDecision(commits *cert.Quorum, blocks []*wire.Block) {
	if len(blocks) == 0 {
		return
	}
	p := s.proofs(commits.Number)
	addNew(s, p, &p.Blocks, blockPart, blocks...)
	s.prover.decision = commits
}

// ProveDraw stores the bundles and shares that were due in a decided block, as proof for a rescue. It must be called
// before any of the block's winners is endorsed.
func (s *Signer) ProveDraw(height uint64, due []*wire.Bundle, bases []byte) {
	p := s.proofs(height)
	if commits := s.prover.decision; height > s.prover.proven && commits != nil {
		p.Commits, p.Height, s.prover.proven = []*cert.Quorum{commits}, max(p.Height, commits.Number), commits.Number
	}
	if addNew(s, p, &p.Bundles, bundlePart, due...); len(bases) > 0 {
		p.Bases = append(p.Bases, &Bases{height, bases})
	}
}

// ProveFirsts takes the grounds for endorsing some of a bundle's updates on the fast path. It returns the oldest frame that has a part of them,
// which the caller must keep until the ledger has those updates.
func (s *Signer) ProveFirsts(b *wire.Bundle, firsts []*wire.Report, before []*record.Record) (since uint64) {
	p := s.proofs(0)
	addNew(s, p, &p.Bundles, bundlePart, b)
	addNew(s, p, &p.Reports, reportPart, firsts...)
	p.Before = append(p.Before, before...)
	return p.Since
}
