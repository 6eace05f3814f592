package fec

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
)

// packetBytes is how much of a bundle fits in a packet of 1,500 bytes, beside the headers of IP, TCP, TLS and a Piece.
const packetBytes = 1380

func divideUp(a, b int) int { return (a + b - 1) / b }

// partsFor returns how many parts to cut size bytes into. More parts make the extra XOR piece smaller, but each part
// should nearly fill its last packet.
func partsFor(size, most int) int {
	packets := max(divideUp(size, packetBytes), 1)
	return divideUp(packets, divideUp(packets, min(most, wire.MaxParts)))
}

// cut returns the parts of an encoded bundle, and then their XOR.
func cut(encoded []byte, parts int) (pieces []*wire.Piece) {
	id, size, each := rand.Uint64N(codec.MaxUint64), len(encoded), divideUp(len(encoded), parts)
	all := append(encoded, make([]byte, (parts+1)*each-size)...)
	parity := all[parts*each:]
	for bytes := range slices.Chunk(all, each) {
		if len(pieces) < parts {
			subtle.XORBytes(parity, parity, bytes)
		}
		pieces = append(pieces, &wire.Piece{ID: id, Size: size, Parts: parts, Index: len(pieces), Bytes: bytes})
	}
	return pieces
}

const (
	// mostHeld bounds the memory that one seat's pieces take. It is four seconds of a full lane under the default rules.
	mostHeld = 16 << 20
	// puzzleBytes is about the memory of a puzzle without its pieces.
	puzzleBytes = 512
)

var (
	errMisfit  = fmt.Errorf("%w: the pieces do not make a bundle", codec.ErrMalformed)
	errBacklog = errors.New("too many bundles lack some of their pieces")
)

// An assembly rebuilds one seat's bundles from their pieces.
type assembly struct {
	mu      sync.Mutex
	puzzles map[uint64]*puzzle
	held    int // bytes
}

// A puzzle holds the pieces of one bundle as they come. The bundle can be rebuilt with one piece missing, and the
// puzzle is kept until that one has come too.
type puzzle struct {
	size, parts, came int
	pieces            [][]byte // by index; nil once it is solved
}

// add takes a piece, and returns the bundle if this one has completed it.
func (a *assembly) add(piece *wire.Piece) (wire.Message, error) {
	pieces, err := a.place(piece)
	if pieces == nil {
		return nil, err
	}
	missing := make([]byte, len(piece.Bytes))
	for _, bytes := range pieces {
		subtle.XORBytes(missing, missing, bytes)
	}
	pieces[slices.IndexFunc(pieces, func(bytes []byte) bool { return bytes == nil })] = missing
	m, err := wire.Decode(slices.Concat(pieces[:piece.Parts]...)[:piece.Size])
	if bundle, ok := m.(*wire.Bundle); !ok || len(bundle.Envelopes) == 0 {
		return nil, errors.Join(errMisfit, err)
	}
	return m, nil
}

// place stores a piece, and returns all the bundle's pieces once only one is missing.
//
// If memory for pieces is full, place forgets them all and fails, which closes the connection. It must not drop a piece
// silently, because a sender retransmits only after a broken connection. This also clears away bundles whose other
// pieces were lost with earlier connections.
func (a *assembly) place(piece *wire.Piece) (pieces [][]byte, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.held > mostHeld {
		a.puzzles, a.held = nil, 0
		return nil, errBacklog
	}
	if a.puzzles == nil {
		a.puzzles = map[uint64]*puzzle{}
	}
	p := a.puzzles[piece.ID]
	if p == nil {
		p = &puzzle{size: piece.Size, parts: piece.Parts, pieces: make([][]byte, piece.Parts+1)}
		a.puzzles[piece.ID], a.held = p, a.held+puzzleBytes
	}
	switch {
	case p.pieces == nil:
		delete(a.puzzles, piece.ID)
		a.held -= puzzleBytes
		return nil, nil
	case piece.Size != p.size || piece.Parts != p.parts || p.pieces[piece.Index] != nil:
		return nil, errMisfit
	}
	p.pieces[piece.Index], a.held = piece.Bytes, a.held+len(piece.Bytes)
	if p.came++; p.came == p.parts {
		pieces, p.pieces, a.held = p.pieces, nil, a.held-p.parts*len(piece.Bytes)
	}
	return pieces, nil
}
