package export

import (
	"errors"
	"io"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/record"
)

// An operator whose disk is lost shows checkpoint 0, as any liar can. That verifies, and has no names.
func TestNeitherAZoneNorAnAuditRestsOnTheEmptyDisksOfAFew(t *testing.T) {
	cluster, key := inproc.Start(t, inproc.Options{}), record.GenerateKey()
	if _, err := cluster.Client().Claim(t.Context(), "example", record.Sole(key.Public()), nil, key); err != nil {
		t.Fatal(err)
	}
	cluster.Stop(0, 1, 2, 3)
	for seat := range 2 {
		cluster.Wipe(seat)
		cluster.Restart(seat)
		if err := File(t.Context(), io.Discard, cert.NewVerifier(cluster.Genesis), zone.Top{}, "", nil); !errors.Is(err, audit.ErrUnreachable) {
			t.Errorf("the zone of %d empty disks: %v", seat+1, err)
		}
		if _, err := audit.Registry(t.Context(), cert.NewVerifier(cluster.Genesis), 0, nil, nil); !errors.Is(err, audit.ErrUnreachable) {
			t.Errorf("the audit of %d empty disks: %v", seat+1, err)
		}
	}
}
