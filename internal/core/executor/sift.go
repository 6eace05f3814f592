package executor

import (
	"slices"

	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/parallel"
)

// Sift readies the frames from which a session begins. It takes out the winners and marks of slots that are settled, and hashes the bundles.
//
// An operator that has fallen behind in a rush resumes with hundreds of thousands of those. On one core they would keep it from voting for
// so long that it had to resume again. Nothing else can go on meanwhile, so this takes every core.
func (ex *Executor) Sift(frames []*signer.Frame) {
	const many = 100
	parallel.For(len(frames), len(frames) > many, func(i int) {
		frame := frames[i]
		frame.Won = slices.DeleteFunc(frame.Won, ex.Settled)
		frame.Marks = slices.DeleteFunc(frame.Marks, func(m signer.Mark) bool { return ex.Settled(m.Record.Slot()) })
		for _, b := range frame.Bundles {
			b.Key()
		}
	})
}
