package peers

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/net/wire"
)

func TestEvidenceIsPassedOnOnce(t *testing.T) {
	r := coretest.New(t, 0)
	ps := New(r.World, nil, nil)
	for _, face := range []uint64{1, 2, 3} {
		ps.Sight(cert.NewBatch(r.Verifier.ID(), r.Keys[9], cert.Header{Roster: 1, Seat: 9, Number: 1}, []cert.Entry{{Number: face}}).Header)
	}
	for _, e := range r.Accusations {
		ps.Convict(e)
	}
	if convicted := ps.Convicted(); convicted != 1<<9 || len(r.Sent) != 1 {
		t.Fatalf("seats %b are convicted, and %d messages were sent", convicted, len(r.Sent))
	}
	if _, told := r.Sent[0].Message.(*wire.Evidence); !told || r.Live&^r.Sent[0].To != 0 {
		t.Errorf("the peers were not all told: %+v", r.Sent[0])
	}
}
