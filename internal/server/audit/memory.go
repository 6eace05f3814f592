package audit

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// More than f liars can certify two histories, each of which passes an audit by itself. An auditor can notice that only
// by comparing each checkpoint with the one that it audited before.

// A Memory has the checkpoint that was last audited of each shard. The nil Memory has none.
type Memory map[int]*cert.CertifiedCheckpoint

// A Sequel says how a checkpoint relates to the one that was audited before.
type Sequel struct {
	After uint64 `json:"after"` // the number of that one
	// Older is set if the checkpoint just audited is earlier than the remembered one. The two do not contradict each
	// other, so the later one is still the one to remember.
	Older bool `json:"older,omitempty"`
	// Rescues are the versions of the rosters that rescues have made in between, and GivenUp is how many of the pages
	// that were audited those have not kept.
	Rescues []uint64 `json:"rescues,omitempty"`
	GivenUp uint64   `json:"pages_given_up,omitempty"`
}

// A Fork is the error for a certified checkpoint that does not extend the one that was audited before. It is also the
// evidence of that.
type Fork struct {
	Audited, Shown *cert.CertifiedCheckpoint
	// Proof is from ledger.ProvePrefix, for as many pages of the later checkpoint as the earlier has. It is empty if
	// the two checkpoints say enough.
	Proof []record.Digest
}

// maxProof is the most hashes in a proof: two for each level of the tree.
const maxProof = 2 * 64

func (f *Fork) Code(c *codec.Codec) {
	codec.Pointer(&f.Audited, c)
	codec.Pointer(&f.Shown, c)
	codec.List(c, &f.Proof, maxProof, (*record.Digest).Code)
}

func (f *Fork) Error() string {
	return fmt.Sprintf("checkpoint %d, of %d pages, does not extend checkpoint %d, of %d, which was audited before",
		f.Shown.Number, f.Shown.Pages, f.Audited.Number, f.Audited.Pages)
}

// ErrNoContradiction means that both checkpoints of a Fork are certified, but could belong to one history. The Fork
// then proves nothing to a third party: only whoever saw the operators go back from one to the other knows that they
// did.
var ErrNoContradiction = errors.New("the two checkpoints do not contradict each other by themselves")

// Verify returns nil if f proves to anyone that two histories have been certified.
func (f *Fork) Verify(v *cert.Verifier) error {
	shard := f.Audited.Shard
	if err := errors.Join(v.Checkpoint(f.Audited, shard), v.Checkpoint(f.Shown, shard)); err != nil {
		return err
	}
	if !f.contradicts(v) {
		return ErrNoContradiction
	}
	return nil
}

func (f *Fork) contradicts(v *cert.Verifier) bool {
	audited, shown := &f.Audited.Checkpoint, &f.Shown.Checkpoint
	if clash(v, audited, shown) {
		return true
	}
	if shown.Number < audited.Number || keptBetween(v, audited, shown) < audited.Pages {
		return false
	}
	_, unproven := ledger.PrefixRoot(shown, audited.Pages, f.Proof)
	return !extends(shown, audited, f.Proof) && (audited.Pages >= shown.Pages || unproven == nil)
}

// extends reports whether one checkpoint's pages are shown to begin with another's.
func extends(later, earlier *cert.Checkpoint, proof []record.Digest) bool {
	if earlier.Pages == 0 || earlier.Pages == later.Pages {
		return earlier.Pages == 0 || earlier.LogRoot == later.LogRoot
	}
	root, err := ledger.PrefixRoot(later, earlier.Pages, proof)
	return err == nil && root == earlier.LogRoot
}

// rescuesBetween returns the rescues that lie on the way from one checkpoint to another.
func rescuesBetween(v *cert.Verifier, from, to *cert.Checkpoint) []*cert.Certified {
	return slices.DeleteFunc(slices.Clone(v.Rescues()), func(change *cert.Certified) bool {
		restart := change.Rescue.Restarts[from.Shard].Checkpoint.Number
		return restart <= from.Number || restart > to.Number
	})
}

// keptBetween returns how many of one checkpoint's pages a later one must have, whatever rescues lie between.
func keptBetween(v *cert.Verifier, from, to *cert.Checkpoint) uint64 {
	kept := from.Pages
	for _, change := range rescuesBetween(v, from, to) {
		kept = min(kept, change.Rescue.Restarts[from.Shard].Kept)
	}
	return kept
}

// isBehind reports whether a checkpoint is older than the one that was audited before, if any, and cannot be checked
// against it. The checkpoint just before can, and liars may be the only ones to have served the newer one, in an
// outage.
func isBehind(shown, audited *cert.CertifiedCheckpoint) bool {
	return audited != nil && shown.Number+1 < audited.Number && shown.Pages < audited.Pages
}

// compare says how a checkpoint, whose pages are in fs, stands to the one that was audited before, if any.
func compare(fs disk.FS, v *cert.Verifier, audited, shown *cert.CertifiedCheckpoint) (*Sequel, error) {
	if audited == nil {
		return nil, nil
	}
	fork := &Fork{Audited: audited, Shown: shown}
	if 0 < audited.Pages && audited.Pages < shown.Pages {
		var err error
		if fork.Proof, err = ledger.ProvePrefix(fs, &shown.Checkpoint, audited.Pages); err != nil {
			return nil, err
		}
	}
	if fork.contradicts(v) {
		return nil, fork
	}
	sequel := &Sequel{After: audited.Number, Older: shown.Number < audited.Number}
	for _, change := range rescuesBetween(v, &audited.Checkpoint, &shown.Checkpoint) {
		sequel.Rescues = append(sequel.Rescues, change.Record.Version)
	}
	if !extends(&shown.Checkpoint, &audited.Checkpoint, fork.Proof) {
		sequel.GivenUp = audited.Pages - keptBetween(v, &audited.Checkpoint, &shown.Checkpoint)
	}
	return sequel, nil
}
