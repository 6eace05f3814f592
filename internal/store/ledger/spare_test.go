package ledger_test

import (
	"errors"
	"maps"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
)

const spareFile = "ledger-spare"

func TestEitherCopyOfTheCheckpointMendsTheOther(t *testing.T) {
	d := newDamageable(t, 3)
	d.Must(d.peer.KeepSpare())
	for _, file := range []string{headFile, spareFile} {
		for _, lost := range []bool{false, true} {
			fs, want := d.disk.Clone(), d.disk.Contents()
			if lost {
				d.Must(fs.Remove(file))
			} else {
				fs.Flip(file, 100)
				want["damaged-1-"+file+"-from-0"] = fs.Contents()[file]
			}
			l := d.Open(fs)
			wantState(t, d.Registry, l, d.peer.Checkpoint(), d.records)
			if d.Must(l.KeepSpare()); !maps.Equal(fs.Contents(), want) {
				t.Errorf("%s is not mended, or not set aside", file)
			}
		}
	}
}

// Whoever opens the ledger this time does not ask for a spare, as a rescue does not.
func TestTheSpareIsNeverBehindTheCheckpoint(t *testing.T) {
	d := newDamageable(t, 2)
	d.Must(d.peer.KeepSpare())
	for _, how := range []faultfs.Failure{faultfs.Lost, faultfs.Kept} {
		for step, err := 1, faultfs.ErrInjected; err != nil; step++ {
			fs := d.disk.Clone()
			l := d.Open(fs)
			fs.FailStep(step, how)
			err = d.TryCommit(l, d.Unsigned(100, 101, 5)...)
			fs.Crash(nil)
			fs = fs.Clone()
			head := d.Open(fs.Clone()).Checkpoint()
			fs.Flip(headFile, 100)
			if spare := d.Open(fs).Checkpoint(); spare == nil || spare.Number < head.Number {
				t.Fatalf("after a crash at step %d the checkpoint is %d, and the spare is %v", step, head.Number, spare)
			}
		}
	}
}

func TestASpareInANewerFormatIsLeftAlone(t *testing.T) {
	d := newDamageable(t, 1)
	d.disk.Put(spareFile, string(disk.Format{Kind: spareFile, Version: 2}.Line()))
	if _, err := ledger.Open(d.disk, d.Verifier, 0); !errors.Is(err, disk.ErrUnknownFormat) {
		t.Error(err)
	}
}
