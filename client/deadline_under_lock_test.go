package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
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

// Each kind of write has steps of its own before and after it is sent, and none of those may wait for the locks.
func TestEveryWriteEndsThoughTheClientsLocksAreHeld(t *testing.T) {
	cluster := inproc.Start(t, inproc.Options{})
	c, id := cluster.Client(), cluster.Genesis.ID()
	held := must(c.Claim(t.Context(), "held.ark", sole(alice), nil, alice)).Certified.Record
	movable := record.After("signed.ark", nil, record.Format2)
	movable.Owner, movable.Since = sole(alice), 1
	release := c.HoldLocks()
	limit := time.AfterFunc(time.Minute, release)

	var ctx context.Context
	for name, write := range map[string]func() (*client.Outcome, error){
		"Claim":   func() (*client.Outcome, error) { return c.Claim(ctx, "a.ark", sole(alice), nil, alice) },
		"Save":    func() (*client.Outcome, error) { return c.Save(ctx, must(movable.Sign(id, nil, alice))) },
		"Set":     func() (*client.Outcome, error) { return c.Set(ctx, held, []byte("; new"), alice) },
		"Release": func() (*client.Outcome, error) { return c.Release(ctx, held, alice) },
	} {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(t.Context(), 500*time.Millisecond)
		_, err := write()
		if cancel(); !limit.Stop() {
			t.Fatalf("%s has ended only when the locks were free", name)
		}
		if limit.Reset(time.Minute); err == nil {
			t.Errorf("%s has succeeded without them", name)
		}
	}
	limit.Stop()
	release()
}
