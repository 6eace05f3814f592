package sim

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A rescue may keep a ledger that is ahead of every state that is left. Here it is so by more and more checkpoints,
// across turns of the sheet, while each claim goes to two seats, and is later repeated and raced.
func TestAReplayBillsTheBlocksThatItsLedgerHasAlready(t *testing.T) {
	playOpening(t, roster.Opening{ClaimsPerDay: 100_000, ClaimsBurst: 1000}, func(w *world) {
		w.await(w.absent)
		m := w.at(0)
		var won []*record.Record
		var starts []*wire.Snapshot
		log := provenLog{map[uint64]*wire.Block{}, map[wire.BundleKey]*wire.Bundle{}, map[uint64][][]byte{}}
		for m.filedSheets() < 2 {
			starts = append(starts, m.snapshot())
			r := w.sign(w.coin(0), nil)
			claims := []*client{w.pester(sponsors[0], r, w.at(1)), w.pester(sponsors[0], r, w.at(2))}
			if len(won) > 0 {
				old := won[len(won)-1]
				w.pester(sponsors[1], old, w.at(0))
				w.pester(sponsors[1], w.sign(old.Name, nil), w.at(0))
			}
			for _, c := range claims {
				w.mustWin(c)
			}
			for range 20 {
				log.collect(m)
				w.pass(100 * time.Millisecond)
			}
			won = append(won, r)
			w.assume(m.holds(r.Slot()))
			for _, from := range starts {
				if got, want := log.bills(m, from), m.billed(); !maps.Equal(got, want) {
					w.violate("a replay from checkpoint %d bills %v, and not %v", from.Checkpoint.Number, got, want)
				}
			}
		}
		w.assume(len(starts) > 2)
	})
}

func (m *machine) filedSheets() uint64 {
	return m.ledger.Newest(record.HashName(bills.Name(m.shard, m.shards))).Slot.Version
}

// A provenLog keeps the proofs that a machine has stored, for longer than the machine does. No block of a quiet run is
// left undecided.
type provenLog struct {
	blocks  map[uint64]*wire.Block
	bundles map[wire.BundleKey]*wire.Bundle
	bases   map[uint64][][]byte
}

func (l provenLog) collect(m *machine) {
	for _, f := range m.stored() {
		proofs := cmp.Or(f.Proofs, new(signer.Proofs))
		for _, b := range slices.Concat(f.Blocks, proofs.Blocks) {
			l.blocks[b.Height] = b
		}
		for _, b := range slices.Concat(f.Bundles, proofs.Bundles) {
			l.bundles[b.Key()] = b
		}
		for _, b := range proofs.Bases {
			l.bases[b.Height] = [][]byte{b.Shares}
		}
	}
}

// bills returns those of a rescue that has the machine's ledger, and this log from an older state on.
func (l provenLog) bills(m *machine, from *wire.Snapshot) map[patronage]bills.Line {
	l.collect(m)
	replay := executor.Replay{
		Verifier: m.verifier, Limits: m.limits, Ledger: m.ledger, From: from, Bundles: l.bundles, Bases: l.bases,
	}
	state := must(executor.Restore(&from.Checkpoint.Checkpoint, from.ExecutorState, m.verifier))
	for height := state.Log.Height + 1; l.blocks[height] != nil; height++ {
		replay.Blocks = append(replay.Blocks, l.blocks[height])
	}
	executed, _, err := replay.Run()
	must(0, err)
	var sheets []bills.Sheet
	for _, r := range must(executed.Markers(frozen.Rescue{Version: 2, Shard: m.shard, Shards: m.shards})) {
		if bills.IsName(r.Name) {
			sheets = append(sheets, must(bills.Parse(r.Data)))
		}
	}
	return m.billedWith(sheets...)
}
