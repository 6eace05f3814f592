package operator

import (
	"errors"
	"slices"

	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
)

// recallCheckpoint restores the ledger's checkpoint from the write-ahead log, if both of the ledger's own copies are
// damaged. If all operators had that damage, none could fetch a checkpoint from another. If it cannot, the usual repair
// from peers takes over.
func (o *Operator) recallCheckpoint() {
	if _, err := ledger.Stored(o.cfg.FS, o.verifier); !errors.Is(err, ledger.ErrCorrupt) {
		return
	}
	view, _ := disk.Scratch(o.cfg.FS)
	frames, _ := signer.Frames(view)
	for _, f := range slices.Backward(frames) {
		if f.Certified != nil {
			o.cfg.Log.Warn("the ledger's checkpoint is damaged, so that in the write-ahead log is tried", "checkpoint", f.Certified.Number, "err", o.ledger.Advance(f.Certified))
			return
		}
	}
}
