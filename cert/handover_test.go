package cert

import (
	"errors"
	"slices"
	"testing"
)

func TestAHandoverEndsShardByShardAndNeverBeginsAgain(t *testing.T) {
	w := newWorld()
	v, old := w.verifier(1), w.checkpoint(5, w.names, 1)
	var told []int
	v.WatchTakenUp(func(shard int, _ uint64) { told = append(told, shard) })
	v.NoteTakenUp(shards, 2)
	if v.NoteTakenUp(1, 2); v.Outlived(old) {
		t.Error("the end of another shard's handover ends this one's")
	}
	for range 2 {
		must(0, v.Checkpoint(w.checkpoint(6, w.names, 2), 0))
	}
	if v.NoteTakenUp(0, 1); !v.Outlived(old) || !slices.Equal(v.TakenUp(), []uint64{2, 2}) || !slices.Equal(told, []int{1, 0}) {
		t.Errorf("it knows of %v, and has told of the shards %v", v.TakenUp(), told)
	}
}

func TestTheEndOfAHandoverIsStoredBeforeAnyoneCanActOnIt(t *testing.T) {
	v := newWorld().verifier(1)
	var known []uint64
	v.WatchTakenUp(func(shard int, _ uint64) { known = append(known, v.handovers.takenUp[shard]) })
	if v.NoteTakenUp(1, 2); !slices.Equal(known, []uint64{0}) || v.TakenUp()[1] != 2 {
		t.Errorf("while it was stored, the Verifier knew of %v, and afterwards of %v", known, v.TakenUp())
	}
}

func TestACheckpointIsOutlivedOnlyIfItsRosterHasLostAKey(t *testing.T) {
	w := newWorld()
	replaced, amended := must(NewReader(w.genesis, w.changes[0])), must(NewReader(w.genesis, w.forgedBranch()...))
	seated := w.checkpoint(5, w.names, 1)
	for i := range seated.Certificate.Members {
		seated.Certificate.Members[i] = w.say(1, i+1, seated.Entry()).Member
	}
	if !replaced.Outlived(seated) || !replaced.Outlived(w.checkpoint(5, w.names, 1)) || amended.Outlived(seated) || replaced.Outlived(w.checkpoint(0, w.start, 1)) {
		t.Error("a checkpoint is judged by something else than the keys of its roster")
	}
}

func TestACheckpointIsCredibleWhileFiveSignersAreSeated(t *testing.T) {
	w := newWorld()
	spoilt := w.checkpoint(5, w.names, 1)
	spoilt.Certificate.Members[8].Header.Signature[0]++
	for name, c := range map[string]struct {
		changes int
		k       *CertifiedCheckpoint
		want    error
	}{
		"five seated signers": {4, w.checkpoint(5, w.names, 1), nil},
		"four seated signers": {5, w.checkpoint(5, w.names, 1), ErrRetired},
		"a bad signature":     {1, spoilt, ErrInvalid},
		"a rescue since":      {firstRescue, w.checkpoint(5, w.names, 7), ErrRescued},
		"an earlier rescue's": {firstRescue + 1, &CertifiedCheckpoint{Checkpoint: w.changes[firstRescue-1].Rescue.Restarts[0].Checkpoint}, ErrRescued},
	} {
		if err := w.verifier(c.changes).Credible(c.k, 0); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
