package admission

import (
	"testing"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

func TestABundleIsCountedForTheSeatThatSentIt(t *testing.T) {
	r := newRig(t)
	junk := &wire.Bundle{Seat: 5, Envelopes: []seal.Envelope{r.envelope()}}
	r.lanes.Receive(5, junk)
	if r.bundled(); r.Counters.LaneBytes != [roster.MaxSeats]uint64{5: uint64(junk.Cost())} {
		t.Errorf("the lanes have carried %v", r.Counters.LaneBytes)
	}
}
