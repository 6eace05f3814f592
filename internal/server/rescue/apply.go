package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
)

var (
	// ErrApplied means that the operator has already run under the rescue's roster. Starting it afresh would erase its votes.
	ErrApplied = errors.New("this operator has already run since that rescue")
	// ErrHaltedAgain is ErrApplied for an operator that has halted again since, and so cannot just be started. Only a
	// person knows whether its new survey is part of another rescue.
	ErrHaltedAgain = fmt.Errorf("%w, and has then halted again", ErrApplied)
	// ErrOtherChange means that the operator may have voted under the rescue's version, and so cannot start afresh under it.
	ErrOtherChange = errors.New("this operator has followed a change of roster that the rescue gives up")
	// ErrOtherChain means that the operator has followed a chain of rosters that contradicts the rescue's, and is as
	// well founded. If it ran, it would show a fork to every client that reached it.
	ErrOtherChain = errors.New("this operator has followed two or more changes of roster, or another rescue, that this rescue gives up")
	// ErrNotHalted means that the operator has not halted, so it may have run since the rescue. An empty log does not
	// show otherwise, since the log may have been lost.
	ErrNotHalted = errors.New("this operator has not halted for a rescue")
)

// Apply starts an operator's directory afresh from the rescue that is v's newest change. Like a first start, it declares that
// the key has signed nothing under that roster. It can be repeated. Once the operator has run, it only supplies the ledger from
// copied, and returns ErrApplied.
//
// The ledger is brought to the restart if it has the checkpoint that is kept, or if one of copied has. Otherwise
// Apply reports false, and the operator will fetch the pages from its peers before it takes part.
func Apply(fs disk.FS, v *cert.Verifier, shard int, carried []*record.Record, copied ...disk.FS) (reached bool, _ error) {
	copied = slices.DeleteFunc(slices.Clone(copied), func(dir disk.FS) bool { return dir == nil })
	version := v.Roster().Version()
	restart := v.Changes(version - 1)[0].Rescue.Restarts[shard]
	frames, err := signer.Frames(fs)
	damaged := errors.Is(err, wal.ErrCorrupt)
	if err != nil && !damaged {
		return false, err
	}
	last := new(signer.Frame)
	if len(frames) > 0 {
		last = frames[len(frames)-1]
	}
	switch err := members.LoadRosters(fs, v); {
	case errors.Is(err, cert.ErrRivalRoster):
		return false, ErrOtherChange
	case errors.Is(err, cert.ErrForked):
		return false, ErrOtherChain
	case err != nil:
		return false, err
	}
	halted, applied := errors.Is(members.CheckNotHalted(fs), members.ErrHalted), ErrApplied
	if halted {
		applied = ErrHaltedAgain
	}
	switch ran := last.Roster >= version && last.Serial > 0; {
	case v.Roster().Version() > version || ran && (halted || len(copied) == 0):
		return false, applied
	case ran:
		reached, err = restartLedger(fs, v, restart, carried, copied)
		return reached, cmp.Or(err, ErrApplied)
	case !halted && last.Roster >= version: // All is done, unless it lacks the ledger.
		return restartLedger(fs, v, restart, carried, copied)
	case !halted:
		return false, ErrNotHalted
	}
	// The operator stays halted until the last step, so a crash leaves nothing half done that could run.
	if err := members.SaveRosters(fs, v.Changes(0)); err != nil {
		return false, err
	}
	reached, err = restartLedger(fs, v, restart, carried, copied)
	if err != nil {
		return false, err
	}
	if damaged {
		if err := wal.SetAside(fs); err != nil {
			return false, err
		}
	}
	if err := signer.Restart(fs, version, restart.Checkpoint.Number); err != nil {
		return false, err
	}
	return reached, members.Release(fs)
}

func restartLedger(fs disk.FS, v *cert.Verifier, restart cert.Restart, carried []*record.Record, copied []disk.FS) (reached bool, _ error) {
	l, err := ledger.Open(fs, v, restart.Checkpoint.Shard)
	if err != nil {
		return false, err
	}
	defer l.Close()
	if len(copied) > 0 {
		// The operator's own directory may be the only one with the checkpoint, and a ledger cannot be copied over itself.
		mend(l, copied)
		if err := copyLedger(l, v, restart, append(copied, fs)); err != nil {
			return false, err
		}
	}
	if k := l.Checkpoint(); k == nil || k.Digest() != restart.Checkpoint.Prev {
		return k != nil && k.Checkpoint == restart.Checkpoint, nil
	}
	update, err := l.Prepare(carried)
	if err != nil {
		return false, err
	}
	if update.Checkpoint.Number = restart.Checkpoint.Number; update.Checkpoint != restart.Checkpoint {
		return false, fmt.Errorf("%w: the records in the plan are not those that were signed for", cert.ErrInvalid)
	}
	return true, l.Commit(update, nil)
}

// copyLedger brings l to a restart or to the checkpoint before it, with the pages in other directories.
func copyLedger(l *ledger.Ledger, v *cert.Verifier, restart cert.Restart, dirs []disk.FS) error {
	// A restart has no certificate, so a copy that has one is not wanted. Whatever a liar had put in that place would
	// be stored and served with the checkpoint.
	wanted := func(k *cert.CertifiedCheckpoint) bool {
		return k != nil && (k.Digest() == restart.Checkpoint.Prev || k.Checkpoint == restart.Checkpoint && k.Certificate == nil)
	}
	source, err := openWanted(v, restart.Checkpoint.Shard, dirs, wanted)
	if err != nil {
		return err
	}
	defer source.Close()
	kept := source.Checkpoint()
	// The ledger may have gone past the checkpoint that is kept, or retired keys may have forged it. It goes back only when told to.
	if own := l.Checkpoint(); own != nil && !wanted(own) && own.Number >= kept.Number && errors.Is(v.Checkpoint(own, own.Shard), cert.ErrRescued) {
		if err := l.GiveUp(restart.Kept); err != nil {
			return err
		}
	}
	return advanceFrom(l, source, kept)
}

// advanceFrom brings l to a checkpoint with the pages of another ledger.
func advanceFrom(l, source *ledger.Ledger, kept *cert.CertifiedCheckpoint) error {
	for {
		if err := l.Advance(kept); !errors.Is(err, ledger.ErrIncomplete) {
			return err
		}
		first := l.Held()
		if first < source.Floor() {
			return fmt.Errorf("%w: name a ledger that has it", ledger.ErrNoHistory)
		}
		pages, err := ledger.Verify(&kept.Checkpoint, first, source.Pages(&wire.GetPages{First: first, Count: wire.MaxPages, Size: kept.Pages}))
		if err != nil {
			return err
		}
		if err := l.Extend(pages); err != nil {
			return err
		}
	}
}

// openWanted opens the first of some copies that has a wanted checkpoint, and all its pages.
func openWanted(v *cert.Verifier, shard int, dirs []disk.FS, wanted func(*cert.CertifiedCheckpoint) bool) (*ledger.Ledger, error) {
	failure := errors.New("no copy has the checkpoint from which the rescue starts, with all its pages")
	for _, dir := range dirs {
		l, err := openCopy(dir, v, shard, dirs...)
		if err != nil {
			failure = errors.Join(failure, fmt.Errorf("%s: %w", nameOf(dir), err))
			continue
		}
		switch k := l.Checkpoint(); {
		case wanted(k):
			return l, nil
		case k != nil:
			failure = errors.Join(failure, fmt.Errorf("%s is at checkpoint %d, which is another", nameOf(dir), k.Number))
		default:
			failure = errors.Join(failure, fmt.Errorf("%s: %w", nameOf(dir), cmp.Or(l.Damage(), ledger.ErrNoCheckpoint)))
		}
		l.Close()
	}
	return nil, failure
}
