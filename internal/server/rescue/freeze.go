package rescue

import (
	"cmp"
	"slices"

	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A saved write has five honest signers. If one of them still has its disk, a survey shows that the write was endorsed. A plan that cannot
// carry such a record over must leave its slot to whoever has the certificate. This file says what it freezes for that.

// A Stake is a name that a rescue gives to an owner who could lose a write in a frozen slot. The slot thaws without a certificate once
// all its stakes have been released.
type Stake struct {
	Name    string       `json:"name"`
	Version uint64       `json:"version"`
	Stake   string       `json:"stake"`
	Holder  record.Owner `json:"holder"`
}

// maxStakes bounds those of one slot, or a long chain of transfers would add markers by the square of its length. A slot that needs more
// gets none, and waits for its certificate. Only a recipient can bring that about, who could as well keep its stake.
const maxStakes = 16

// A hold is a frozen slot.
type hold struct {
	name    string
	version uint64
	prev    record.Digest
	holders owners // of its stakes
	belated bool   // an earlier rescue has frozen it, and this one only gives the stakes
}

func (h hold) slot() record.Slot {
	return record.Slot{Name: record.HashName(h.name), Version: h.version}
}

// owners has each owner once, and stops growing when it has more than maxStakes.
type owners []record.Owner

func (o owners) with(more ...record.Owner) owners {
	for _, owner := range more {
		if len(o) <= maxStakes && !owner.IsNobody() && !slices.ContainsFunc(o, owner.Equal) {
			o = append(slices.Clip(o), owner)
		}
	}
	return o
}

// freeze returns all that a plan freezes in a shard, in order, and marks those slots in a's list.
func (t *tally) freeze(l *ledger.Ledger, carried []*record.Record, a *Account) (holds []hold, _ error) {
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
	for name, records := range left {
		kept := newest[name]
		if kept == nil {
			var err error
			if kept, err = l.Record(name); err != nil {
				return nil, err
			}
		}
		holds = append(holds, t.freezeName(kept, records)...)
	}
	slices.SortFunc(holds, func(a, b hold) int { return cmp.Or(a.slot().Compare(b.slot()), slices.Compare(a.prev[:], b.prev[:])) })
	for i := range a.GivenUp {
		loss := &a.GivenUp[i]
		slot := record.Slot{Name: record.HashName(loss.Name), Version: loss.Version}
		_, loss.Frozen = slices.BinarySearchFunc(holds, slot, func(h hold, slot record.Slot) int { return h.slot().Compare(slot) })
	}
	return holds, nil
}

// freezeName takes the newest record that is kept of a name, or nil, and the later ones that are not carried over.
//
// It freezes whole slots, since an owner may have signed records that no survey shows. A slot may have had no saved record at all, and then
// no certificate will ever come. So it has a stake for the owner before it, if any, and for each who may have got the name there or later.
func (t *tally) freezeName(kept *record.Record, records []*record.Record) (holds []hold) {
	next := hold{name: records[0].Name, version: 1}
	if kept != nil {
		next.version, next.prev = kept.Version+1, kept.Digest()
	}
	// Liars must not be able to freeze a name with a record that they have made up. So each must be valid after another, or else so
	// well attested that a version before it must be missing.
	known := map[record.Digest]*record.Record{next.prev: kept}
	records = slices.DeleteFunc(records, func(r *record.Record) bool {
		prev, follows := known[r.Prev]
		if follows && r.Verify(t.verifier.ID(), prev) == nil || !follows && r.Version > next.version && t.ranks[r.Digest()] >= early {
			known[r.Digest()] = r
		}
		return known[r.Digest()] == nil
	})

	// Both are by the record that is followed.
	atStake, heirs := map[record.Digest]hold{}, map[record.Digest]owners{}
	var beyondGap owners // may be the heirs of any earlier record
	// A record in a sound page would have been carried over, but for an earlier rescue's hold on the name.
	wasFrozen := slices.ContainsFunc(records, t.isFrozen)
	for _, r := range slices.Backward(records) {
		if t.ranks[r.Digest()] < endorsed && !(wasFrozen && t.copies[r.Digest()] > 0) {
			continue
		}
		atStake[r.Prev] = hold{name: r.Name, version: r.Version, prev: r.Prev}
		heirs[r.Prev] = heirs[r.Prev].with(r.Owner).with(heirs[r.Digest()]...).with(beyondGap...)
		if _, follows := known[r.Prev]; !follows {
			beyondGap = heirs[r.Prev]
			atStake[next.prev], heirs[next.prev] = next, beyondGap
		}
	}
	for _, h := range atStake {
		var holders owners
		prev, follows := known[h.prev]
		if prev.Held() {
			holders = owners{prev.Owner}
		}
		if holders = holders.with(heirs[h.prev]...); follows && len(holders) <= maxStakes {
			h.holders = holders
		}
		holds = append(holds, h)
	}
	return holds
}

// stakeless returns the next versions of held names that an earlier rescue has frozen without stakes. Markers are hashes, so it tries every name.
//
// Only that rescue's surveys showed who may have bought such a name, and a stake for the owner alone would let it undo a saved sale. So the
// parties, who published those surveys, get stakes in the buyers' place.
func (t *tally) stakeless(l *ledger.Ledger, parties []roster.Operator) (holds []hold, _ error) {
	try := func(r, _ *record.Record) {
		h := hold{name: r.Name, version: r.Version + 1, prev: r.Digest(), belated: true}
		if r.Held() && t.frozen.LacksStakes(frozen.Slot(h.slot(), h.prev)) {
			h.holders = owners{r.Owner}
			for _, party := range parties {
				h.holders = append(h.holders, record.Sole(party.Key))
			}
			holds = append(holds, h)
		}
	}
	for mark := (ledger.Mark{}); !t.frozen.IsEmpty(); {
		next, err := l.ReadAfter(mark, try)
		if err != nil || next == mark {
			return slices.DeleteFunc(holds, func(h hold) bool { return l.Newest(h.slot().Name).Digest != h.prev }), err
		}
		mark = next
	}
	return nil, nil
}

// markers returns the records by which a restart names its rescue, freezes some slots and gives out their stakes. It lists those in a.
func markers(registry record.Digest, rescue frozen.Rescue, holds []hold, a *Account) (records []*record.Record, _ error) {
	keys := []frozen.Key{frozen.Stamp}
	if len(holds) > 0 {
		keys = append(keys, frozen.Some)
	}
	for _, h := range holds {
		slot := frozen.Slot(h.slot(), h.prev)
		if h.belated {
			slot = frozen.Belated(slot)
		} else {
			keys = append(keys, slot)
		}
		for number, holder := range h.holders {
			stake, err := rescue.GiveStake(registry, frozen.Stake(slot, number), holder, h.name, h.version)
			if err != nil {
				return nil, err
			}
			records, a.Stakes = append(records, stake...), append(a.Stakes, Stake{h.name, h.version, stake[0].Name, holder})
		}
	}
	for _, key := range keys {
		marker, err := rescue.Marker(registry, key)
		if err != nil {
			return nil, err
		}
		records = append(records, marker)
	}
	return records, nil
}
