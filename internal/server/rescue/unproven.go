package rescue

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// This file has the two cases in which a plan takes records on one party's word, so that liars can add some. Such a
// record never displaces one that has a proof.

// mayLackProofs reports whether operators may have run under a roster with a release that stored no proofs. None of those can
// take part under revision 3.
func mayLackProofs(v *cert.Verifier, version uint64) bool {
	r := v.RosterAt(max(version, 1))
	return r == nil || r.Rules.Revision < roster.Revision3
}

// addWords puts into a survey the records that some frames, oldest first, endorse or mark without proofs. In each slot
// the operator names the winner of its executor, or else what it has last endorsed on the fast path. It names nothing
// from before the roster of its checkpoint, since retired keys may have misled it then.
func (s *Survey) addWords(v *cert.Verifier, frames []*signer.Frame) {
	won, fastPath := map[record.Slot]*record.Record{}, map[record.Slot]*record.Record{}
	for _, f := range frames {
		if !mayLackProofs(v, f.Roster) || s.Checkpoint != nil && f.Roster < trust.RosterOf(v, s.Checkpoint) {
			continue
		}
		for _, r := range slices.Concat(f.Winners...) {
			won[r.Slot()] = r
		}
		for _, m := range f.Marks {
			if m.FastPath {
				fastPath[m.Record.Slot()] = m.Record
			} else {
				s.Marked = append(s.Marked, m.Record)
			}
		}
	}
	maps.Copy(fastPath, won)
	s.Endorsed = slices.SortedFunc(maps.Values(fastPath), bySlot)
}

func bySlot(a, b *record.Record) int { return a.Slot().Compare(b.Slot()) }

// missedRescue reports whether the operator has never heard of the newest rescue. It could then not leave out of its survey the records
// which that rescue has settled, and it has no others. One that has only lost its rosters still shows a checkpoint from since.
func (s *Survey) missedRescue(v *cert.Verifier) bool {
	rescues := v.Rescues()
	if len(rescues) == 0 || s.Checkpoint != nil && s.Checkpoint.Number >= v.LastRestart(s.Shard) {
		return false
	}
	return !slices.ContainsFunc(s.Changes, func(c *cert.Certified) bool { return sameChange(c, rescues[len(rescues)-1]) })
}

// addWords makes candidates of the surveys' records that have no proofs. It does so only if the plan's checkpoint is
// from before proofs had to be stored.
func (c *candidates) addWords(surveys []*Survey) {
	for _, s := range surveys {
		if !mayLackProofs(c.v, trust.RosterOf(c.v, c.ledger.Checkpoint())) || s.missedRescue(c.v) {
			continue
		}
		for _, r := range s.Endorsed {
			c.addUnproven(r, standing{kind: endorsed}, s.name())
		}
		for _, r := range s.Marked {
			c.addUnproven(r, standing{kind: marked}, s.name())
		}
	}
}

// addUnproven makes a candidate of a record with no proof, unless it is one that no owner could have written. Anyone
// can sign for a marker, for example.
func (c *candidates) addUnproven(r *record.Record, s standing, source string) {
	if c.know(r); !frozen.IsMarker(r.Name) {
		c.add(r, s, source)
	}
}

// addPages takes the records that some copies of a ledger have beyond the base. No checkpoint vouches for them, and a
// copy may be a liar's. In a damaged copy, a stranger's record data can even look like a page. That happens only in a
// copy that is damaged at just that place, so among rivals the one in most copies wins.
func (c *candidates) addPages(dirs []disk.FS) error {
	copies := map[record.Digest]uint64{}
	for _, dir := range dirs {
		view, err := disk.Scratch(dir)
		if err != nil {
			return fmt.Errorf("%s: %w", nameOf(dir), err)
		}
		if !c.followsLastRescue(view) { // That rescue has settled what became of its records.
			c.passedOver = append(c.passedOver, fmt.Sprintf("the pages of %s, which do not show that they are from since the last rescue", nameOf(dir)))
			continue
		}
		held := map[record.Digest]*record.Record{}
		err = c.ledger.Salvage(view, func(records []*record.Record) {
			for _, r := range records {
				held[r.Digest()] = r
			}
		})
		if err != nil {
			return fmt.Errorf("%s: %w", nameOf(dir), err)
		}
		for digest, r := range held {
			copies[digest]++
			c.addUnproven(r, standing{kind: paged, order: copies[digest]}, nameOf(dir))
		}
	}
	return nil
}

// followsLastRescue reports whether a copy of the ledger has been through the last rescue, if there was one. Its pages show that by the
// rescue's stamp, whatever has become of its checkpoint. The checkpoint must do if the stamp is damaged, or the rescue has left none.
func (c *candidates) followsLastRescue(copied disk.FS) bool {
	v := c.v
	last := frozen.Rescue{Version: v.LastRescue(), Shard: c.shard, Shards: v.Shards()}
	if last.Version == 0 || c.ledger.SharesClaim(copied, record.HashName(last.Name(frozen.Stamp))) {
		return true
	}
	k, err := ledger.Stored(copied, v)
	return err == nil && k.Number >= v.LastRestart(c.shard)
}
