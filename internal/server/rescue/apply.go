package rescue

import (
	"cmp"
	"errors"
	"fmt"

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
	// ErrNotHalted means that nothing shows the operator not to have run since: its log may have been lost after the rescue.
	ErrNotHalted = errors.New("this operator has not halted for a rescue")
)

// Apply starts an operator's directory afresh from the rescue that is v's newest change. Like a first start, it declares that
// the key has signed nothing under that roster. It can be repeated. Once the operator has run, it only supplies the ledger from
// copied, and returns ErrApplied.
//
// The ledger is brought to the restart if it has the checkpoint that is kept, or if copied has, which may be nil. Otherwise
// Apply reports false, and the operator will fetch the pages from its peers before it takes part.
func Apply(fs disk.FS, v *cert.Verifier, shard int, carried []*record.Record, copied disk.FS) (reached bool, _ error) {
	version := v.Roster().Version()
	restart := v.Changes(version - 1)[0].Rescue.Restarts[shard].Checkpoint
	frames, err := signer.Frames(fs)
	damaged := errors.Is(err, wal.ErrCorrupt)
	if err != nil && !damaged {
		return false, err
	}
	last := new(signer.Frame)
	if len(frames) > 0 {
		last = frames[len(frames)-1]
	}
	if err := members.LoadRosters(fs, v); err != nil {
		return false, err
	}
	switch ran := last.Roster >= version && last.Serial > 0; {
	case v.Roster().Version() > version || ran && copied == nil:
		return false, ErrApplied
	case ran:
		reached, err = restartLedger(fs, v, restart, carried, copied)
		return reached, cmp.Or(err, ErrApplied)
	case last.Roster < version && !errors.Is(members.CheckNotHalted(fs), members.ErrHalted):
		return false, ErrNotHalted
	}
	// The operator stays halted until the last step, so a crash leaves nothing half done that could run.
	if err := members.Halt(fs); err != nil {
		return false, err
	}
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
	if err := signer.Restart(fs, version, restart.Number); err != nil {
		return false, err
	}
	return reached, members.Release(fs)
}

func restartLedger(fs disk.FS, v *cert.Verifier, restart cert.Checkpoint, carried []*record.Record, copied disk.FS) (reached bool, _ error) {
	l, err := ledger.Open(fs, v, restart.Shard)
	if err != nil {
		return false, err
	}
	defer l.Close()
	if copied != nil {
		if err := copyLedger(l, v, restart, copied); err != nil {
			return false, err
		}
	}
	if k := l.Checkpoint(); k == nil || k.Digest() != restart.Prev {
		return k != nil && k.Checkpoint == restart, nil
	}
	update, err := prepare(l, carried)
	if err != nil {
		return false, err
	}
	if update.Checkpoint != restart {
		return false, fmt.Errorf("%w: the records in the plan are not those that were signed for", cert.ErrInvalid)
	}
	return true, l.Commit(update, nil)
}

// copyLedger brings l to a restart or to the checkpoint before it, with the pages in another directory.
func copyLedger(l *ledger.Ledger, v *cert.Verifier, restart cert.Checkpoint, dir disk.FS) error {
	source, err := ledger.Open(dir, v, restart.Shard)
	if err != nil {
		return err
	}
	defer source.Close()
	kept := source.Checkpoint()
	if kept == nil || kept.Digest() != restart.Prev && kept.Checkpoint != restart {
		return errors.New("the copy does not have the checkpoint from which the rescue starts")
	}
	for {
		if err := l.Advance(kept); !errors.Is(err, ledger.ErrIncomplete) {
			return err
		}
		first := l.Held()
		pages, err := ledger.Verify(&kept.Checkpoint, first, source.Pages(&wire.GetPages{First: first, Count: wire.MaxPages, Size: kept.Pages}))
		if err != nil {
			return err
		}
		if err := l.Extend(pages); err != nil {
			return err
		}
	}
}
