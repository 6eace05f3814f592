package cert

import (
	"errors"
	"testing"
)

func TestAChangeTakesEffectOnlyOnceItIsStored(t *testing.T) {
	w := newWorld()
	v, failure, stored := w.verifier(0), errors.New("the disk is full"), 0
	v.Keep(func([]*Certified) error { return failure })
	if err := v.Follow(w.changes...); !errors.Is(err, failure) || v.Roster().Version() != 1 {
		t.Fatalf("with nothing stored, it is at roster %d: %v", v.Roster().Version(), err)
	}
	v.Keep(func(changes []*Certified) error {
		if stored = len(changes); len(v.Changes(0)) >= stored {
			t.Errorf("change %d took effect before it was stored", stored)
		}
		return nil
	})
	if err := v.Follow(w.changes...); err != nil || stored != len(w.changes) {
		t.Fatalf("%d changes of %d are stored: %v", stored, len(w.changes), err)
	}
}

// Each store writes the whole chain, and may verify it again. With one for each change, a newcomer to an old registry would be held up for
// a time that grows with the square of their number.
func TestAListOfChangesIsStoredOnce(t *testing.T) {
	w := newWorld()
	v, stores := w.verifier(0), 0
	v.Keep(func([]*Certified) error { stores++; return nil })
	for range 2 {
		if err := v.Follow(w.changes...); err != nil || stores != 1 {
			t.Fatalf("%d changes are stored %d times: %v", len(w.changes), stores, err)
		}
	}
}

// A change that verifies retires a key, whatever follows it.
func TestTheTrueStartOfAListCountsThoughItsEndIsFalse(t *testing.T) {
	w := newWorld()
	v := w.verifier(0)
	if err := v.Follow(w.changes[0], w.changes[2]); err == nil || v.Roster().Version() != 2 {
		t.Errorf("it is at roster %d: %v", v.Roster().Version(), err)
	}
}

func TestAReaderRemembersBothBranchesOfAForkThatOneListShows(t *testing.T) {
	w := newWorld()
	v := must(NewReader(w.genesis))
	_ = v.Follow(append(w.forgedBranch(), w.changes[:2]...)...)
	if err := must(NewReader(w.genesis)).Recall(v.Heard()...); !errors.Is(err, ErrForked) {
		t.Errorf("the next run gives %v", err)
	}
}
