package audit_test

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/audit"
)

// A Follower, which is what a zone is made from, dials real sockets, so the cluster is not simulated.
func TestOperatorsThatHaveAllMovedAreFoundThroughTheMirrorsOfTheGenesisFile(t *testing.T) {
	c := inproc.Start(t, inproc.Options{Mirrors: 1})
	sleeper, err := audit.Follow(faultfs.NewMemory(), cert.NewVerifier(c.Genesis), 0)
	if err != nil {
		t.Fatal(err)
	}
	defer sleeper.Close()
	if _, err := sleeper.Advance(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	owner := c.Client()
	for seat := range c.Keys {
		c.Replace(t.Context(), owner, seat)
	}

	if _, err := audit.Registry(t.Context(), cert.NewVerifier(c.Genesis), 0, nil, nil); err != nil {
		t.Errorf("a new audit: %v", err)
	}
	if _, err := sleeper.Advance(t.Context(), nil); err != nil {
		t.Errorf("a follower that has slept through the changes: %v", err)
	}
}
