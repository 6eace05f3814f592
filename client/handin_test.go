package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// A gateway offers its certificates only while the registry is silent, so it may never see the gap between two halts.
func TestEachHaltAtAnAddressIsHandedTheCertificatesOnce(t *testing.T) {
	t.Parallel()
	cluster := inproc.Start(t, inproc.Options{})
	c, key := cluster.Client(), record.GenerateKey()
	saved, err := c.Claim(t.Context(), "shop.ark", record.Sole(key.Public()), nil, key)
	if err != nil {
		t.Fatal(err)
	}
	kept := func() []*cert.Certified { return []*cert.Certified{saved.Certified} }
	for halt := range 2 {
		ctx, end := context.WithTimeout(t.Context(), time.Minute)
		ended := make(chan struct{})
		go func() { defer close(ended); cluster.Halt(ctx, 0, 0) }()
		for other := cluster.Client(); other.HandInToHalted(ctx, kept) == 0 && ctx.Err() == nil; {
			time.Sleep(20 * time.Millisecond)
		}
		if first, again := c.HandInToHalted(ctx, kept), c.HandInToHalted(ctx, kept); first != 1 || again != 0 {
			t.Errorf("halt %d is served %d times by the first call, and %d by the second", halt+1, first, again)
		}
		end()
		<-ended
	}
}
