package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// The claim is saved, but its outcome is slow to come, and the owner releases the name from another machine meanwhile.
// To the call, that looks just like the second claim in TestEveryStepOfANamesLifeCanBeRunTwice, which must go on.
func TestASlowClaimDoesNotUndoARelease(t *testing.T) {
	knownbug.Expect(t, "slow-claim", "one call has written two versions")
	simulate(t, func(t *testing.T) {
		var slow atomic.Bool
		ctx, cluster, other := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap {
			return tap{out: func(_ transport.Conn, m wire.Message) wire.Message {
				if _, isOutcome := m.(*wire.Outcome); isOutcome && slow.Load() {
					return nil
				}
				return m
			}}
		})})
		slow.Store(true)
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			cluster.Client().Claim(ctx, "a.ark", sole(alice), nil, alice)
		}()
		newest := func() uint64 { return uint64(len(must(other.History(ctx, "a.ark")))) }
		for newest() == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		go other.Release(ctx, must(other.Lookup(ctx, "a.ark")).Record, alice)
		for newest() == 1 {
			time.Sleep(10 * time.Millisecond)
		}
		slow.Store(false)
		if <-ended; newest() != 2 {
			t.Error("one call has written two versions")
		}
	})
}
