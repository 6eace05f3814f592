package epoch

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/roster"
)

// The simulator cannot show the loss of this rule. An epoch that has a report of done is closing, which also stops fast-path endorsements.
func TestAClerkStandsByAReportOfDoneThatACheckpointHolds(t *testing.T) {
	e := &Epoch{Done: roster.Set(0).With(2)}
	for seat := range 4 {
		if got := NewClerk(&world.Session{World: &world.World{Self: seat}}, e, nil, nil).Done(); got != (seat == 2) {
			t.Errorf("that seat %d is done is %t", seat, got)
		}
	}
}
