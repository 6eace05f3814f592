package write

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/ark-registry/ark/record"
)

// unsettled holds the records of new claims that have ended with no outcome. A caller that tries again reuses those
// records instead of signing a new one. If one of them was saved and the owner has released the name since, a new
// record would take the name back.
type unsettled struct {
	mu     sync.Mutex
	byName map[string][]*record.Record
	// dropped is a Bloom filter of the claims whose records have found no room. It is nil until there is one.
	dropped *[droppedBytes]byte
}

// droppedBytes is the size of that filter. With a million claims in it, about one new claim in 400 passes for a
// repetition, which costs it only that it takes no released name.
const droppedBytes = 2 << 20

// bitsOf returns a claim's places in the filter.
func bitsOf(claim *record.Content) (bits [4]uint32) {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %v %x %x", claim.Name, claim.Owner, claim.Data, claim.Memo))
	for i := range bits {
		bits[i] = binary.BigEndian.Uint32(sum[4*i:]) % (8 * droppedBytes)
	}
	return bits
}

// mayHaveDropped reports whether an earlier call may have left the same claim without an outcome, though its records
// are not kept. Such a claim must not be taken for a new one.
func (u *unsettled) mayHaveDropped(wanted *record.Content) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.dropped == nil {
		return false
	}
	bits := bitsOf(wanted)
	return !slices.ContainsFunc(bits[:], func(bit uint32) bool { return u.dropped[bit/8]&(1<<(bit%8)) == 0 })
}

func (u *unsettled) drop(claim *record.Record) {
	if u.dropped == nil {
		u.dropped = new([droppedBytes]byte)
	}
	for _, bit := range bitsOf(&claim.Content) {
		u.dropped[bit/8] |= 1 << (bit % 8)
	}
}

// mostUnsettled bounds the names in unsettled, to about 50 MB.
const mostUnsettled = 1 << 16

// of returns the records that an earlier call signed for the same claim, beginning with version 1.
func (u *unsettled) of(wanted *record.Content) []*record.Record {
	u.mu.Lock()
	defer u.mu.Unlock()
	if signed := u.byName[wanted.Name]; len(signed) > 0 && signed[0].SameAsked(wanted) {
		return signed[:len(signed):len(signed)]
	}
	return nil
}

func (u *unsettled) add(signed []*record.Record) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byName == nil {
		u.byName = map[string][]*record.Record{}
	}
	switch other := u.byName[signed[0].Name]; {
	case other != nil:
		u.drop(other[0])
	case len(u.byName) >= mostUnsettled:
		u.drop(signed[0])
		return
	}
	u.byName[signed[0].Name] = signed
}

// replace swaps the remembered records that begin with first for signed, or forgets them if signed is nil. It reports
// false if they are already gone.
func (u *unsettled) replace(first *record.Record, signed []*record.Record) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if kept := u.byName[first.Name]; len(kept) == 0 || kept[0] != first {
		return false
	}
	if u.byName[first.Name] = signed; signed == nil {
		delete(u.byName, first.Name)
	}
	return true
}
