package client_test

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

func TestEachVersionHasItsDateAndGoesBackToItsOwnClaim(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, _, c := start(t, inproc.Options{Mirrors: 1})
		var newest *record.Record
		claim := func() (*client.Outcome, error) {
			return c.Claim(ctx, "shop", sole(alice), []byte(time.Now().String()), alice)
		}
		set := func() (*client.Outcome, error) { return c.Set(ctx, newest, nil, alice) }
		release := func() (*client.Outcome, error) { return c.Release(ctx, newest, alice) }
		made := []time.Time{{}}
		for _, write := range []func() (*client.Outcome, error){claim, set, release, claim, set} {
			time.Sleep(5 * time.Second)
			newest = must(write()).Certified.Record
			made = append(made, time.Now())
		}
		time.Sleep(3 * time.Second)
		for version, want := range map[uint64]struct{ claimed, changed int }{1: {1, 0}, 2: {1, 2}, 4: {4, 0}, 5: {4, 5}, 6: {4, 0}, 7: {}} {
			got := must(c.Dates(ctx, record.Slot{Name: newest.Slot().Name, Version: version}))
			if got.Claimed.Sub(made[want.claimed]).Abs() > 2*time.Second || got.Changed.Sub(made[want.changed]).Abs() > 2*time.Second || len(got.Of) != min(int(version), 5) {
				t.Errorf("version %d has %v, and the writes were at %v", version, got, made)
			}
		}
	})
}
