package rescue

import (
	"maps"
	"slices"

	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// A saved write has five honest signers. If one of them still has its disk, a survey shows that the write was endorsed. A plan that cannot
// carry such a record over must leave its slot to whoever has the certificate. This file says what it freezes for that.

// freeze returns the keys of all that a plan freezes in a shard, in order, and marks those slots in a's list.
func (t *tally) freeze(l *ledger.Ledger, carried []*record.Record, a *Account) ([]frozen.Key, error) {
	newest := map[record.NameHash]*record.Record{}
	for _, r := range carried {
		newest[r.Slot().Name] = r
	}
	left := map[record.NameHash][]*record.Record{} // each by version
	for _, r := range t.beyond(l) {
		if last := newest[r.Slot().Name]; r.Name != record.RosterName && (last == nil || r.Version > last.Version) {
			left[r.Slot().Name] = append(left[r.Slot().Name], r)
		}
	}
	keys, slots := map[frozen.Key]bool{}, map[record.Slot]bool{}
	for name, records := range left {
		kept := newest[name]
		if kept == nil {
			var err error
			if kept, err = l.Record(name); err != nil {
				return nil, err
			}
		}
		t.freezeName(kept, records, func(slot record.Slot, key frozen.Key) { keys[key], slots[slot] = true, true })
	}
	for i := range a.GivenUp {
		loss := &a.GivenUp[i]
		loss.Frozen = slots[record.Slot{Name: record.HashName(loss.Name), Version: loss.Version}]
	}
	return slices.Sorted(maps.Keys(keys)), nil
}

// freezeName takes the newest record that is kept of a name, or nil, and the later ones that are not carried over.
//
// A slot may have had no saved record at all, and then no certificate will ever come. So the whole slot is frozen only if the name may have
// changed hands there or later. Otherwise it is enough to freeze the records that are known, and the owner may sign another.
func (t *tally) freezeName(kept *record.Record, records []*record.Record, freeze func(record.Slot, frozen.Key)) {
	next, first := record.Slot{Name: records[0].Slot().Name, Version: 1}, record.Digest{}
	if kept != nil {
		next.Version, first = kept.Version+1, kept.Digest()
	}
	// Liars must not be able to freeze a name with a record that they have made up. So each must be valid after another, or else so
	// well attested that a version before it must be missing.
	known := map[record.Digest]*record.Record{first: kept}
	records = slices.DeleteFunc(records, func(r *record.Record) bool {
		prev, follows := known[r.Prev]
		if follows && r.Verify(t.verifier.ID(), prev) == nil || !follows && r.Version > next.Version && t.ranks[r.Digest()] >= early {
			known[r.Digest()] = r
		}
		return known[r.Digest()] == nil
	})

	// Both are by the record that is followed. The first says that a later one may have been saved.
	atStake, changesHands := map[record.Digest]bool{}, map[record.Digest]bool{}
	for _, r := range slices.Backward(records) {
		if t.ranks[r.Digest()] < endorsed {
			continue
		}
		prev, follows := known[r.Prev]
		atStake[r.Prev] = true
		if prev == nil || !prev.Owner.Equal(r.Owner) || changesHands[r.Digest()] {
			changesHands[r.Prev] = true
		}
		if !follows {
			freeze(next, frozen.Slot(next, first))
		}
	}
	for _, r := range records {
		if changesHands[r.Prev] {
			freeze(r.Slot(), frozen.Slot(r.Slot(), r.Prev))
		} else if atStake[r.Prev] {
			freeze(r.Slot(), frozen.Record(r))
		}
	}
}

// markers returns the records by which a restart names its rescue, and freezes some keys.
func markers(registry record.Digest, rescue frozen.Rescue, keys []frozen.Key) (records []*record.Record, _ error) {
	if len(keys) > 0 {
		keys = append(keys, frozen.Some)
	}
	for _, key := range append(keys, frozen.Stamp) {
		marker, err := rescue.Marker(registry, key)
		if err != nil {
			return nil, err
		}
		records = append(records, marker)
	}
	return records, nil
}
