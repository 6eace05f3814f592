package cert

import "testing"

// These are the rules about rescues that no vector can show, and for which excuses_test.go has an excuse.

func TestDecodingLeavesNoEarlierProofBehind(t *testing.T) {
	w := newWorld()
	reused := *w.changes[firstRescue-1]
	if err := reused.UnmarshalBinary(encode(w.changes[0])); err != nil || reused.Rescue != nil {
		t.Errorf("the rescue is still there: %v", err)
	}
}

func TestRestartBetween(t *testing.T) {
	v := newWorld().verifier(firstRescue + 1) // the restarts are at 8000 and 9000
	for _, test := range []struct{ from, to, want uint64 }{{0, 7999, 0}, {7999, 8000, 8000}, {0, 9000, 8000}, {8000, 8999, 0}, {8000, 9001, 9000}, {9000, 9001, 0}} {
		var got uint64
		if restart := v.RestartBetween(1, test.from, test.to); restart != nil {
			got = restart.Checkpoint.Number
		}
		if got != test.want {
			t.Errorf("from %d to %d: the restart at %d", test.from, test.to, got)
		}
	}
}
