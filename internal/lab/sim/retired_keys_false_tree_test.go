package sim

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// Retired keys show an operator that has missed the changes a checkpoint whose pages are sound, but do not give its tree of names. That is
// no failure of its disk, so it must go on, and return when it hears of the changes.
func TestADeceivedOperatorOutlivesACheckpointWithAFalseTree(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		added     int
		falseTree bool
	}{"with its own pages": {0, true}, "with one page more": {1, true}, "with a true tree": {1, false}} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, setOf(3, 6, 9)), func(w *world) {
				victim := w.at(1)
				f, _ := w.contradict(victim, 0)
				f.ledger = must(ledger.Open(victim.disk.Clone(), victim.verifier, 0))
				for range c.added {
					must(0, f.ledger.Commit(must(f.ledger.Prepare([]*record.Record{w.sign(w.coin(0), nil)})), nil))
				}
				const later = forgedEpoch + 100
				m := f.snapshot(later, epoch.Epoch{Number: later, Roster: 1})
				if k := m.Checkpoint; c.falseTree {
					k.Root[0] ^= 1
					k.Certificate = f.quorum(k.Entry())
				}
				f.show(m, 3, victim)

				f.disregard(victim)
				w.network.heal()
				w.await(w.absent)
			})
		})
	}
}
