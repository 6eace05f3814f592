package cert

import (
	"math/rand/v2"
	"testing"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Assemble must find a quorum whenever trying every subset does.
func TestAssemble(t *testing.T) {
	const size = roster.Size(13)
	random, found := rand.New(rand.NewPCG(1, 1)), 0
	for range 300 {
		var headers [roster.MaxSeats]*Header
		for seat := range int(size) {
			headers[seat] = &Header{Seat: seat, Roster: uint64(1 + random.IntN(16)/15), Incarnations: make([]uint64, size)}
			if random.IntN(3) == 0 {
				headers[seat].Incarnations[random.IntN(int(size))]++
			}
		}
		good := func(seats roster.Set) bool {
			for a := range seats.Seats() {
				for b := range seats.Seats() {
					if headers[a].Roster != headers[b].Roster || headers[a].Incarnations[b] > headers[b].Incarnations[b] {
						return false
					}
				}
			}
			return true
		}
		candidates, exists := size.All().Without(random.IntN(16)), false
		for seats := range size.All() + 1 {
			exists = exists || seats&^candidates == 0 && seats.Len() == 9 && good(seats)
		}
		got := Assemble(size, candidates, &headers)
		if exists != (got != 0) || exists && (got.Len() != 9 || got&^candidates != 0 || !good(got)) {
			t.Fatalf("assembled %013b from %013b; a quorum exists: %v", got, candidates, exists)
		}
		if exists {
			found++
		}
	}
	if found < 30 || found > 270 {
		t.Fatalf("a quorum existed %d times in 300, which tests little", found)
	}
}

func TestBatchCoversItsEntries(t *testing.T) {
	w := newWorld()
	v, entries := w.verifier(0), []Entry{endorsement(w.chain[0]), endorsement(w.chain[1]), {Round: MaxRound, Slot: record.Slot{Version: 1 << 52}}}
	b := NewBatch(w.id(), key(holder(1, 0)), Header{Roster: 1, Number: 1, Incarnations: make([]uint64, 13)}, entries)
	if err := v.Batch(b); err != nil {
		t.Fatal(err)
	}
	for i := range entries {
		if s := b.Signed(i); v.Signed(&s) != nil {
			t.Errorf("entry %d does not verify alone", i)
		}
	}
	for _, other := range [][]Entry{nil, entries[:2], {entries[1], entries[0], entries[2]}, append(entries[:3:3], entries[2])} {
		if v.Batch(&Batch{Header: b.Header, Entries: other}) == nil {
			t.Errorf("the header passes for %v", other)
		}
	}
}
