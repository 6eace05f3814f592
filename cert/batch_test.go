package cert

import "testing"

func TestBatchCoversItsEntries(t *testing.T) {
	w := newWorld()
	v, entries := w.verifier(0), w.entries()[:3]
	b := NewBatch(w.id(), key(holder(1, 0)), Header{Roster: 1, Number: 1}, entries)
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
