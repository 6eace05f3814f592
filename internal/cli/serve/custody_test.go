package serve

import (
	"context"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/core/coretest"
)

// The seat's host name leads to this machine already, so only the peers can tell of the old process. Liars alone must not be able to.
func TestFivePeersWithALinkShowThatAKeyRunsElsewhere(t *testing.T) {
	const seat = 12
	r := coretest.New(t, 0).Roster
	for linked, want := range map[int]bool{0: false, 4: false, 5: true} {
		accounts := make([]client.Status, len(r.Operators))
		for peer := range accounts {
			accounts[peer] = client.Status{Seat: peer, Operator: r.Operators[peer], Links: make([]time.Duration, len(accounts))}
			if peer < linked {
				accounts[peer].Links[seat] = time.Millisecond
			}
		}
		accounts[seat].Err = context.DeadlineExceeded
		if got := runsElsewhere(r.Operators[seat].Key, 0, r, accounts); got != want {
			t.Errorf("with %d links it is taken to run elsewhere: %t", linked, got)
		}
	}
}
