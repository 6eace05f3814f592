package cert

import (
	"errors"
	"fmt"

	"github.com/ark-registry/ark/record"
)

// The checks in this file do not rely on a quorum's signatures. They can fail only if more operators have lied than the
// registry tolerates, but they cost little to a reader who holds the records anyway.

// ErrRivals means that two different records, or two different checkpoints, are both certified for one slot. It comes
// with ErrInvalid.
var ErrRivals = errors.New("rival certificates")

// History checks the versions of one name, from version 1 up: each must follow the one before, and bear its owner's
// signature. The caller must check separately that the last is certified.
func (v *Verifier) History(records []*record.Record) error {
	if err := intact(records...); err != nil {
		return err
	}
	var prev *record.Record
	for _, r := range records {
		if err := v.signedByOwner(r, prev); err != nil {
			return err
		}
		prev = r
	}
	return nil
}

// signedByOwner checks the signatures on a certified record. The first roster and those of rescues have none, since the
// genesis file or the rescue vouches for them, and a first claim may have been imported.
func (v *Verifier) signedByOwner(r, prev *record.Record) error {
	if v.IsRoster(r) && r.Follows(prev) == nil {
		return nil
	}
	err := r.Authorised(v.id, prev)
	if err != nil && prev == nil && r.Authorised(v.genesis.EnrolmentID(), nil) == nil {
		return nil
	}
	if err != nil {
		return fmt.Errorf("%s version %d %w: %w", r.Name, r.Version, ErrInvalid, err)
	}
	return nil
}

// IsRoster reports whether r is the record of a roster that v has followed.
func (v *Verifier) IsRoster(r *record.Record) bool {
	known := v.RosterAt(r.Version)
	return known != nil && known.Record.Digest() == r.Digest()
}

// decisions are the digests that some certificates vouch for, by slot.
type decisions map[shardSlot]record.Digest

// A shardSlot tells apart the checkpoints of different shards, which have the same slots. Records all use shard 0.
type shardSlot struct {
	shard int
	slot  record.Slot
}

func (d decisions) add(at shardSlot, digest record.Digest, name string) error {
	if known, ok := d[at]; ok && known != digest {
		return fmt.Errorf("%w: %w for %s version %d: %.16s and %.16s", ErrInvalid, ErrRivals, name, at.slot.Version, known, digest)
	}
	d[at] = digest
	return nil
}

// consistent checks verified certificates against each other, and against the rosters that v knows.
func (v *Verifier) consistent(certificates []*Certified) error {
	decided := decisions{}
	var records []*record.Record
	for _, l := range *v.chain.Load() {
		records = append(records, l.roster.Record)
	}
	rosters := len(records)
	for _, c := range certificates {
		records = append(append(records, c.Record), c.Later...)
		if c.Checkpoint == nil {
			continue
		}
		k := c.Checkpoint
		if err := decided.add(shardSlot{k.Shard, record.Slot{Version: k.Number}}, k.Digest(), "the checkpoint"); err != nil {
			return err
		}
	}
	held := map[record.Slot]*record.Record{}
	for _, r := range records {
		held[r.Slot()] = r
		// A record vouches for the one before it too, by its digest.
		itself := decided.add(shardSlot{slot: r.Slot()}, r.Digest(), r.Name)
		parent := decided.add(shardSlot{slot: before(r)}, r.Prev, r.Name)
		if err := errors.Join(itself, parent); err != nil {
			return err
		}
	}
	for _, r := range records[rosters:] {
		if prev := held[before(r)]; prev != nil || r.Version == 1 {
			if err := v.signedByOwner(r, prev); err != nil {
				return err
			}
		}
	}
	return nil
}

func before(r *record.Record) record.Slot {
	return record.Slot{Name: r.Slot().Name, Version: r.Version - 1}
}
