package serve

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A second "init", after a disk was lost with its keep, must not let an empty log vote in a registry that is under way.
func TestADeclarationLapsesOnceThePeersHaveBegun(t *testing.T) {
	c := inproc.Start(t, inproc.Options{})
	var begun *cert.CertifiedCheckpoint
	for reader := c.Client(); begun == nil || begun.Certificate == nil; time.Sleep(50 * time.Millisecond) {
		begun = reader.Status(t.Context())[0].Checkpoint
	}
	founder, newcomer := c.Keys[0].Public(), record.GenerateKey().Public()
	for _, test := range []struct {
		trust   custody.Trust
		key     record.PublicKey
		reached *cert.CertifiedCheckpoint
		may     bool
	}{
		{custody.Declared, founder, nil, true},
		{custody.Declared, founder, new(cert.CertifiedCheckpoint), true},
		{custody.Declared, founder, begun, false},
		{custody.Declared, newcomer, begun, true},
		{custody.Intact, founder, begun, true},
		{custody.Doubted, founder, nil, false},
	} {
		if mayVoteFromDisk(test.trust, cert.NewVerifier(c.Genesis), test.key, test.reached) != test.may {
			t.Errorf("%+v", test)
		}
	}
}

func TestAnOperatorIsReadyOnlyOnceItIsProven(t *testing.T) {
	ready := readiness{size: 4}
	for want, status := range map[string]wire.Status{
		"starting":                   {State: wire.Starting, Unproven: true},
		"starting, and awaits vouch": {State: wire.Starting, Unproven: true, Awaits: wire.AVouch},
		"starting, and has heard from too few peers": {State: wire.Live, Present: 0b11},
		"live, but not yet granted":                  {State: wire.Live, Unproven: true},
	} {
		if err := ready.check(status); err == nil || err.Error() != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	for _, present := range []roster.Set{0b111, 0b1} { // An outage later on is no fault of this operator's.
		if err := ready.check(wire.Status{State: wire.Live, Present: present}); err != nil {
			t.Error(err)
		}
	}
}
