package sim

import (
	"runtime"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// One liar leads, and fills its blocks with its own receipts for bundles that do not exist, at half of the 8 MiB a second that its
// link may carry. It keeps each honest report for most of the patience, so checkpoints come slowly and nobody complains.
// This test weighs the whole heap, so it does not run beside the others.
func TestALeaderIsHeldToTheRateOfReports(t *testing.T) {
	const (
		pause   = 5 * ms // between blocks of 19 kB
		seconds = 12
		allowed = 128 << 20 // for each operator, with its disk
	)
	perform(t, usual(4, setOf(0)), func(w *world) {
		p := &podium{world: w, reports: map[[2]uint64]*wire.Report{}}
		w.adversary.silence()
		w.adversary.eavesdrop = func(message wire.Message) {
			if m, ok := message.(*wire.Reports); ok {
				w.after(w.limits.Patience*3/4, func() {
					for _, r := range m.Reports {
						if r.Seat() != 0 {
							p.reports[[2]uint64{uint64(r.Seat()), r.Number}] = r
						}
					}
				})
			}
		}
		p.heartbeat(1)
		w.await(w.absent)
		heap := func() uint64 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return stats.HeapAlloc
		}
		idle, most := heap(), uint64(0)
		tip := new(wire.Block)
		for i := range seconds * time.Second / pause {
			// The liar stays just within the blocks that may be undecided, so that it loses none of them.
			if at := w.at(1).status(); at.View == 0 && tip.Height < at.Height+50 {
				for number := tip.Next[0]; number < tip.Next[0]+2; number++ {
					r := wire.Report{Number: number, Receipts: make([]wire.Receipt, wire.MaxReceipts)}
					for j := range r.Receipts {
						r.Receipts[j].Bundle.Count = 1
						w.Read(r.Receipts[j].Bundle.ID[:8])
					}
					p.reports[[2]uint64{0, number}] = w.report(w.present(), 0, r).Reports[0]
				}
				if tip.Height == 0 {
					tip = nil
				}
				tip = p.block(tip)
				delete(p.reports, [2]uint64{0, tip.Next[0] - 1})
				delete(p.reports, [2]uint64{0, tip.Next[0] - 2})
				bare := &wire.Block{Height: tip.Height, Parent: tip.Parent, Next: tip.Next, Reports: tip.Reports}
				w.referee.blocks[bare.Digest()] = bare
				bare.Reports = nil // or the referee would keep them
				proposal := &wire.Proposal{Block: tip}
				w.tell(w.honest(), 0, w.adversary.say(w.present(), 0, prepareOf(tip)))
				for _, to := range w.serving() {
					to.turn(0, func() {
						if to.node.Verify(proposal) == nil {
							to.node.Receive(0, proposal)
						}
					})
				}
			}
			if w.pass(pause); i%(time.Second/2/pause) == 0 {
				most = max(most, heap())
			}
		}
		each := (most - idle) / 3
		t.Logf("each operator held %d MiB, in view %d at checkpoint %d", each>>20, w.at(1).status().View, w.at(1).checkpoint)
		if each > allowed {
			w.violate("one lying leader has made each operator hold %d MiB", each>>20)
		}
	})
}
