package desk

import "testing"

// The rest of the desk is tested through a whole node, in package node.

func TestGreedySourcesLeaveRoomForAModestOne(t *testing.T) {
	var h holdings
	for greedy := range 9 {
		for h.take(greedy, proofBytes) {
		}
	}
	if !h.take("owner", ticketBytes) || h.all > maxHeld {
		t.Errorf("nine sources hold %d bytes of %d, and leave none", h.all, maxHeld)
	}
	for source, bytes := range h.of {
		h.give(source, bytes)
	}
	if h.all != 0 || len(h.of) != 0 {
		t.Errorf("%d bytes of %d sources are left", h.all, len(h.of))
	}
}
