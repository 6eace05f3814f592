package serve

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// A DNS gateway uses a cached proof only while its roster stands. A fork leaves the newest roster as it is, although it may be forged.
func TestNoRosterStandsAfterAFork(t *testing.T) {
	g := ledgertest.New(t, 1)
	v, err := cert.NewReader(g.Genesis())
	g.Must(err)
	next, err := g.Roster().Rescue(g.Roster().Operators)
	g.Must(err)
	for number, stands := range []bool{true, false} {
		rescue := &cert.Rescue{Restarts: []cert.Restart{{Checkpoint: cert.Checkpoint{Number: 1 + uint64(number)}}}}
		for key := range v.Size().Quorum() {
			rescue.Shares = append(rescue.Shares, record.OwnerSignature{Key: key, Signature: g.OfflineKeys[key].Sign(rescue.Message(v.ID(), next.Record))})
		}
		err := v.Follow(&cert.Certified{Record: next.Record, Rescue: rescue})
		if got := standingRoster(v)(); (got != nil) != stands {
			t.Errorf("after rescue %d, which gives %v, the roster that stands is %v", number, err, got)
		}
	}
}
