package cert

import (
	"errors"
	"testing"
)

// A retired key, the liars and four operators that are cut off can certify a false ledger, and can leave that key out of its certificate.
func TestACheckpointIsRetiredOnlyIfItsRosterHasLostAKey(t *testing.T) {
	w := newWorld()
	heard, handed := w.verifier(1), must(NewReader(w.genesis, w.changes[0]))
	seated := w.checkpoint(5, w.names, 1)
	for i := range seated.Certificate.Members {
		seated.Certificate.Members[i] = w.say(1, i+1, seated.Entry()).Member
	}
	for _, v := range []*Verifier{heard, handed} {
		for _, k := range []*CertifiedCheckpoint{seated, w.checkpoint(5, w.names, 1)} {
			if err := v.Checkpoint(k, 0); !errors.Is(err, ErrRetired) {
				t.Errorf("after a change of key, a checkpoint of the seats %v gives %v", k.Certificate.Signers(), err)
			}
		}
		if err := v.Checkpoint(w.checkpoint(0, w.start, 1), 0); err != nil {
			t.Errorf("checkpoint 0 rests on no key, and gives %v", err)
		}
	}
	if err := must(NewReader(w.genesis, w.forgedBranch()...)).Checkpoint(seated, 0); err != nil {
		t.Errorf("after changes that replace no key, it gives %v", err)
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
