package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

// The simulated clock stands still while anything waits for a lock, so this test has a real one. It times nothing.
func TestACallEndsThoughTheClientsLocksAreHeld(t *testing.T) {
	cluster := inproc.Start(t, inproc.Options{})
	c := cluster.Client()
	release := c.HoldLocks()
	limit := time.AfterFunc(time.Minute, release)

	if _, err := c.Lookup(t.Context(), "a.ark"); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a lookup with no deadline ends with %v", err)
	}
	signed := claim(cluster, "a.ark", alice)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, err := c.Save(ctx, signed); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("a write that may yet leave ends with %v", err)
	}
	if !limit.Stop() {
		t.Fatal("the calls ended only when the locks were free")
	}
	release()
	must(c.Save(t.Context(), claim(cluster, "b.ark", alice)))
}
