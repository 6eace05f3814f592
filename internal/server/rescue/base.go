package rescue

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/trust"
)

// This file chooses a plan's base: the checkpoint that is kept, from which a shard starts again.

// compareAge orders checkpoints from the oldest. The roster comes before the number, since retired keys can lead an operator that has lost
// its disk to sign any number.
func compareAge(v *cert.Verifier, a, b *cert.CertifiedCheckpoint) int {
	return cmp.Or(cmp.Compare(trust.RosterOf(v, a), trust.RosterOf(v, b)), cmp.Compare(a.Number, b.Number))
}

// compareEncodings orders two values by their bytes, so that the plan does not depend on the order of its sources.
func compareEncodings[T codec.Value](a, b T) int {
	return bytes.Compare(codec.Append(nil, a), codec.Append(nil, b))
}

// A sighting is a checkpoint that one of the sources shows. It has not been verified.
type sighting struct {
	*cert.CertifiedCheckpoint
	source string
}

// head returns the checkpoint that a directory has stored, and checkpoint 0 if there is none or it cannot be read.
func head(v *cert.Verifier, dir disk.FS) (*cert.CertifiedCheckpoint, error) {
	k, err := ledger.Stored(dir, v)
	if err != nil {
		k = new(cert.CertifiedCheckpoint)
	}
	if errors.Is(err, ledger.ErrNoCheckpoint) {
		err = nil
	}
	return k, err
}

// newestLedger opens the sound ledger that has a shard's newest checkpoint. Opening checks every page against the
// checkpoint. Any directory may be a liar's, so those that fail are skipped. checkBase notices if a skipped one had a
// newer checkpoint.
func newestLedger(v *cert.Verifier, shard int, dirs []disk.FS) (*ledger.Ledger, error) {
	heads := map[disk.FS]*cert.CertifiedCheckpoint{}
	for _, dir := range dirs {
		heads[dir], _ = head(v, dir)
	}
	// Retired keys can sign a second checkpoint of the same age. All parties must choose alike, in whatever order they name the directories.
	newestFirst := func(a, b disk.FS) int {
		return cmp.Or(compareAge(v, heads[b], heads[a]), compareEncodings(heads[a], heads[b]))
	}
	advice := ""
	for _, dir := range slices.SortedFunc(slices.Values(dirs), newestFirst) {
		l, err := openCopy(dir, v, shard, dirs...)
		if err != nil {
			continue
		}
		// A newcomer's ledger, begun from a base, is used only with the old pages. Nothing else shows that a liar's
		// base has its records at their true offsets, and those go into the restart's page.
		if k := l.Checkpoint(); k != nil && usable(v, k, shard) {
			if l.Floor() == 0 {
				return l, nil
			}
			advice = fmt.Sprintf(". %s lacks its oldest segments: add those of its archive, or name a ledger that has them", nameOf(dir))
		}
		l.Close()
	}
	return nil, errors.New("no ledger here is sound, and has a certified checkpoint from since the last rescue or the genesis" + advice)
}

// openCopy opens a ledger that may be anyone's, and changes none of its files. If it is damaged, the pages of others stand in.
func openCopy(dir disk.FS, v *cert.Verifier, shard int, others ...disk.FS) (*ledger.Ledger, error) {
	view, err := disk.Scratch(withArchive(dir, others))
	if err != nil {
		return nil, err
	}
	l, err := ledger.Open(view, v, shard)
	if err != nil {
		return nil, err
	}
	mend(l, others)
	if l.Checkpoint() != nil && l.Floor() > 0 {
		return withHistory(l, v, shard, others), nil
	}
	return l, nil
}

// withArchive joins a data directory with the first of some others that can be its archive. The pages are checked like
// any others, so a wrong guess only makes the ledger seem damaged.
func withArchive(dir disk.FS, others []disk.FS) disk.FS {
	for _, other := range others {
		if ledger.MayBeArchiveOf(other, dir) {
			if whole, err := ledger.WithArchive(dir, other); err == nil {
				return whole
			}
		}
	}
	return dir
}

// withHistory finds a whole ledger to use in place of a newcomer's, which lacks its old pages. It returns a view of
// another that has those, brought to the same checkpoint, or else the newcomer's own.
func withHistory(newcomer *ledger.Ledger, v *cert.Verifier, shard int, others []disk.FS) *ledger.Ledger {
	k := newcomer.Checkpoint()
	for _, other := range others {
		view, err := disk.Scratch(withArchive(other, others))
		if err != nil {
			continue
		}
		l, err := ledger.Open(view, v, shard)
		if err != nil {
			continue
		}
		if l.Floor() == 0 && advanceFrom(l, newcomer, k) == nil && l.Checkpoint().Checkpoint == k.Checkpoint {
			newcomer.Close()
			return l
		}
		l.Close()
	}
	return newcomer
}

// mend fills a ledger's gaps with the pages in other directories, and changes none of those.
func mend(l *ledger.Ledger, others []disk.FS) {
	for _, other := range others {
		if gaps, _ := l.Gaps(); len(gaps) == 0 && !l.Adrift() {
			break
		}
		if view, err := disk.Scratch(other); err == nil {
			_ = l.MendFrom(view) // If this has not helped, the ledger has no checkpoint.
		}
	}
}

// usable reports whether a rescue may start from a checkpoint. It never undoes an earlier rescue.
func usable(v *cert.Verifier, k *cert.CertifiedCheckpoint, shard int) bool {
	return isCredible(v, v.Checkpoint(k, shard), k.Certificate) && v.RestartBetween(shard, k.Number, math.MaxUint64) == nil
}

// hasRetiredSigner reports whether a usable checkpoint could be the work of misled operators.
func hasRetiredSigner(v *cert.Verifier, k *cert.CertifiedCheckpoint) bool {
	return v.Checkpoint(k, k.Shard) != nil
}

// sightings returns all the checkpoints that the sources show, and notes in a the ledgers whose checkpoints cannot be read.
func sightings(v *cert.Verifier, from Sources, a *Account) (seen []sighting) {
	for _, s := range from.Surveys {
		seen = append(seen, sighting{s.Checkpoint, s.name()})
		for _, c := range s.Certificates {
			seen = append(seen, sighting{c.Checkpoint, "a certificate in " + s.name()})
		}
	}
	for _, dir := range from.Ledgers {
		k, err := head(v, dir)
		if seen = append(seen, sighting{k, nameOf(dir)}); err != nil {
			a.PassedOver = append(a.PassedOver, fmt.Sprintf("the checkpoint of %s, which cannot be read: %v", nameOf(dir), err))
		}
	}
	for _, c := range slices.Concat(from.Certificates, v.Changes(0)) {
		seen = append(seen, sighting{c.Checkpoint, fmt.Sprintf("the certificate of %s, version %d,", c.Record.Name, c.Record.Version)})
	}
	return slices.DeleteFunc(seen, func(s sighting) bool { return s.CertifiedCheckpoint == nil || s.Number == 0 })
}

// ErrNewerCheckpoint means that a source shows a checkpoint which may be true, and is newer than that of any sound ledger, or contradicts it.
var ErrNewerCheckpoint = errors.New("the plan would give up a newer checkpoint")

// checkBase lists in a every checkpoint that is not known to be older than the one which the plan keeps. Unless the plan has been told to go on,
// it fails if one of them could be true.
func checkBase(v *cert.Verifier, l *ledger.Ledger, from Sources, a *Account) error {
	base := l.Checkpoint()
	for _, k := range sightings(v, from, a) {
		if k.Shard != base.Shard {
			continue
		}
		why, advice := "", ""
		switch verdict := v.Checkpoint(k.CertifiedCheckpoint, base.Shard); {
		case isBare(k.CertifiedCheckpoint) && k.Number <= base.Number:
			continue
		case isBare(k.CertifiedCheckpoint):
			why, advice = "that operator has lost it, and its log has nothing from before", "get a sound copy of its ledger"
		case errors.Is(verdict, cert.ErrUnknownRoster):
			why, advice = "it is of a roster that is not known", `get the file "rosters" that goes with it`
		case errors.Is(verdict, cert.ErrInvalid) && k.Certificate != nil && len(k.Certificate.Members) == v.Size().Quorum():
			why, advice = "it may be of another chain of rosters", `get the file "rosters" that goes with it`
		case errors.Is(verdict, cert.ErrInvalid):
			why = "it has no quorum"
		case compareAge(v, k.CertifiedCheckpoint, base) > 0:
			why, advice = "no sound ledger here has it", "get a copy of its ledger"
		case authentic(verdict) && hasRetiredSigner(v, base) && (k.Pages > base.Pages || !l.Holds(&k.Checkpoint)):
			why, advice = "that ledger contradicts it, and retired keys may have forged either", "ask the other parties which is true, and leave out the ledger of the other"
		case k.Number > base.Number:
			why = "retired keys have forged it"
		default:
			continue
		}
		if advice != "" && !from.Despite.NewerCheckpoint {
			return fmt.Errorf("%w: %s has checkpoint %d, and the newest sound ledger here has %d. Since %s, %s",
				ErrNewerCheckpoint, k.source, k.Number, base.Number, why, advice)
		}
		a.PassedOver = append(a.PassedOver, fmt.Sprintf("checkpoint %d, which %s has: %s", k.Number, k.source, why))
	}
	slices.Sort(a.PassedOver)
	a.PassedOver = slices.Compact(a.PassedOver)
	return nil
}
