package executor

import "github.com/ark-registry/ark/internal/net/wire"

// The block that ends a window can have hundreds of megabytes of bundles, and as many of winners. A frame of the
// write-ahead log is copied twice on its way to the disk, and votes wait behind it. So the executor stores such a
// block in slices, and draws no more while the frame that is being filled has one.

// sliceBytes is how much the executor puts into one frame, give or take one turn's work.
const sliceBytes = 8 << 20

// A slice is what the executor has put into one frame.
type slice struct {
	frame uint64
	bytes int
}

// noteStored counts some bytes that the executor has put into the frame that is being filled.
func (ex *Executor) noteStored(bytes int) {
	if serial := ex.signer.Note().Serial; ex.slice.frame != serial {
		ex.slice = slice{frame: serial}
	}
	if ex.slice.bytes += bytes; ex.sliceIsFull() {
		ex.signer.Sync(func() {}) // Proofs alone are no reason to write a frame.
	}
}

func (ex *Executor) sliceIsFull() bool {
	return ex.slice.bytes >= sliceBytes && ex.slice.frame == ex.signer.Note().Serial
}

// prove stores a slice of what a rescue would need to draw a block again, and reports whether all of that is stored.
// Most bundles take no room, since they were stored with their receipts.
func (ex *Executor) prove(j *job) bool {
	if j.proven == len(j.due) {
		return true
	}
	var bundles []*wire.Bundle
	for cost := 0; j.proven < len(j.due) && cost < sliceBytes; j.proven++ {
		bundles, cost = append(bundles, j.due[j.proven].Bundle.Bundle), cost+j.due[j.proven].Cost()
	}
	var bases []byte
	isLast := j.proven == len(j.due)
	if isLast {
		bases, j.bases = j.bases, nil
	}
	before := len(ex.bundlesInProofs())
	ex.signer.ProveDraw(j.height, bundles, bases)
	bytes := len(bases)
	for _, b := range ex.bundlesInProofs()[before:] {
		bytes += b.Cost()
	}
	ex.noteStored(bytes)
	return isLast
}

func (ex *Executor) bundlesInProofs() []*wire.Bundle {
	if p := ex.signer.Note().Proofs; p != nil {
		return p.Bundles
	}
	return nil
}
