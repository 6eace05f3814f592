package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

func TestAClientWhoseClockIsFastCanAwaitACheckpoint(t *testing.T) {
	knownbug.Expect(t, "fast-clock-awaits-in-vain", "old by this machine's clock")
	simulate(t, func(t *testing.T) {
		ctx, _, c := start(t, inproc.Options{})
		must(c.Claim(ctx, "shop.ark", sole(alice), nil, alice))
		for _, ahead := range []time.Duration{0, time.Minute} {
			brief, cancel := context.WithTimeout(ctx, 15*time.Second)
			err := c.AwaitCheckpointAhead(brief, ahead)
			if cancel(); err != nil {
				t.Fatalf("with a clock that is %v ahead: %v", ahead, err)
			}
		}
	})
}
