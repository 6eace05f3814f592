package keyindex

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ark-registry/ark/internal/store/ledger"
)

// tight is a disk with so many bytes free.
type tight struct {
	vfs.FS
	free uint64
}

func (d tight) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free}, nil
}

func TestTheIndexLeavesTheLedgerAsMuchRoomAsItTakes(t *testing.T) {
	for free, want := range map[uint64]error{60_000: errNoRoom, 1 << 20: nil} {
		s := must(openStoreOn(t.Context(), tight{vfs.NewMem(), free}, "index"))
		b := s.newBatch()
		for i := range 1000 { // about 50 kB
			b.add(claimByItsOwnKey(i), nil)
		}
		must(0, s.commit(b, ledger.Mark{Pages: 1}))
		if s.save(); !errors.Is(context.Cause(s.sound), want) {
			t.Errorf("with %d bytes free it ends with %v", free, context.Cause(s.sound))
		}
		s.close()
	}
}
