// Package simd hashes many short messages at once, and multiplies in the field of the envelopes' code, with whatever vector instructions the
// processor has. The results are the same on every processor. GODEBUG=cpu.avx512f=off,cpu.avx2=off turns the instructions off, and the
// build tag purego leaves them out. Nothing that a verifier must trust imports this package. journal/headroom.md has the measurements.
package simd

//go:generate go run -C gen . -out ../simd_amd64.s -stubs ../stubs_amd64.go -pkg simd

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/ark-registry/ark/record"
)

// Features are the instructions that this package can use.
type Features struct {
	AVX512 bool // hashes 16 messages at once
	SHA    bool // hashes two
	GFNI   bool // makes Factors work
}

// Has holds the Features of this processor. Only a test may change it.
var Has = detect()

const (
	lanes = 16
	// mostBlocks bounds a padded message that waits for others. A longer one is hashed by itself, since few others would be of its length.
	mostBlocks = 8
	// fewestAbreast is the number of messages from which hashing in all 16 lanes is quicker than hashing in pairs.
	fewestAbreast = 9
	leastPadding  = 1 + 8 // the bit that ends a message, and its length
)

// A Hasher works out SHA-256 digests, and may put each off until Flush. The zero Hasher is ready for use. It takes some 40 kB, and keeps
// nothing of its callers' alive after Flush, so it belongs in a pool.
type Hasher struct {
	queues  [mostBlocks + 1]queue // by the blocks in a padded message; the first has one message of any length
	waiting uint                  // a bit for each queue that has a message
}

type queue struct {
	padded   []byte
	digests  [lanes]*[32]byte
	lengths  [lanes]int
	count    int
	unwanted [32]byte // takes the digests of idle lanes
}

// Next returns room for a message, which the caller must fill before it next calls the Hasher. The digest is stored by the end of Flush.
func (h *Hasher) Next(digest *record.Digest, length int) []byte {
	blocks := (length + leastPadding + sha256.BlockSize - 1) / sha256.BlockSize
	if blocks > mostBlocks || !Has.AVX512 && !Has.SHA {
		return h.alone(digest, length)
	}
	q, stride := &h.queues[blocks], blocks*sha256.BlockSize
	if q.count == lanes {
		q.sum(blocks)
	} else if q.padded == nil {
		q.padded = make([]byte, lanes*stride)
	}
	room := q.padded[q.count*stride:][:stride]
	if q.lengths[q.count] != length || length == 0 { // Otherwise the last message in this lane has left the right padding.
		clear(room[length:])
		room[length] = 0x80
		binary.BigEndian.PutUint64(room[stride-8:], uint64(8*length))
	}
	q.digests[q.count], q.lengths[q.count] = (*[32]byte)(digest), length
	q.count++
	h.waiting |= 1 << blocks
	return room[:length:length]
}

func (h *Hasher) alone(digest *record.Digest, length int) []byte {
	q := &h.queues[0]
	if q.sum(0); len(q.padded) < length {
		q.padded = make([]byte, length)
	}
	q.digests[0], q.lengths[0], q.count = (*[32]byte)(digest), length, 1
	h.waiting |= 1
	return q.padded[:length:length]
}

// Add is Next for the message that is a purpose, and then some parts.
func (h *Hasher) Add(digest *record.Digest, purpose string, parts ...[]byte) {
	length := len(purpose)
	for _, part := range parts {
		length += len(part)
	}
	room := h.Next(digest, length)
	room = room[copy(room, purpose):]
	for _, part := range parts {
		room = room[copy(room, part):]
	}
}

// Flush stores every digest that is still owed.
func (h *Hasher) Flush() {
	for ; h.waiting != 0; h.waiting &= h.waiting - 1 {
		blocks := bits.TrailingZeros(h.waiting)
		h.queues[blocks].sum(blocks)
		clear(h.queues[blocks].digests[:])
	}
}

func (q *queue) sum(blocks int) {
	stride := blocks * sha256.BlockSize
	for i := q.count; i < lanes && blocks > 0; i++ {
		q.digests[i] = &q.unwanted
	}
	switch {
	case Has.AVX512 && q.count >= fewestAbreast:
		sum16(&q.digests, &q.padded[0], blocks)
	case Has.SHA && blocks > 0:
		for i := 0; i < q.count; i += 2 {
			sum2((*[2]*[32]byte)(q.digests[i:]), &q.padded[i*stride], blocks)
		}
	default:
		for i := range q.count {
			*q.digests[i] = sha256.Sum256(q.padded[i*stride:][:q.lengths[i]])
		}
	}
	q.count = 0
}
