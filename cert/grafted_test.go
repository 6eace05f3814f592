package cert

import (
	"testing"

	"github.com/ark-registry/ark/record"
)

// Nine offline keys of the first roster pass the true first change off as a rescue, with a restart of their own. The true changes follow
// it, so the reader comes to know the newest roster, and nothing ever looks wrong to it. A restart needs no certificate, and nine honest
// statements vouch for any checkpoint with a higher number than theirs.
func TestARescueCannotBeGraftedOntoAnOrdinaryChange(t *testing.T) {
	w := newWorld()
	theft := w.stolen(w.chain[1])
	names := tree{leafOf(theft)}
	graft := w.rescue(w.genesis.Roster, w.changes[0].Record, func(r *Rescue) {
		r.Restarts[0].Checkpoint = Checkpoint{Number: 1 << 50, Names: 1, Root: names.hash(0)}
	})
	v := NewVerifier(w.genesis)
	if v.Follow(graft) != nil {
		return
	}
	if err := v.Follow(w.changes[:firstRescue-1]...); err != nil {
		return // It has noticed.
	}
	ask, answer := w.lookup(claimed, v.Roster().Version())
	answer.Checkpoint = &CertifiedCheckpoint{Checkpoint: graft.Rescue.Restarts[0].Checkpoint}
	answer.Items = []Item{{Path: names.path(record.HashName(claimed)), Record: theft}}
	if reading, err := v.Answer(ask, answer); err == nil {
		if vouchers, err := reading.Fresh(&answer.Items[0]); err == nil {
			t.Errorf("a reader with the newest roster, %d, takes for fresh a transfer that the owner never signed, on the honest word of seats %013b",
				v.Roster().Version(), vouchers)
		}
	}
}
