package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// An operator takes no message of more than 1 MiB from a client, and a registry's chain of rosters only grows.
func TestAnnouncingAChangeOfRosterDoesNotSendTheWholeChain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const changes = 12
		var heardAny, heardAll atomic.Bool
		listen := func(_ transport.Conn, m wire.Message) wire.Message {
			if rosters, ok := m.(*wire.Rosters); ok {
				heardAny.Store(true)
				heardAll.CompareAndSwap(false, len(rosters.Changes) == changes)
			}
			return m
		}
		_, cluster, c := start(t, inproc.Options{Shards: 2, Wrap: tapped(func(inproc.Server) tap { return tap{in: listen} })})
		for range changes {
			present := c.Verifier().Roster()
			rules := present.Rules
			rules.RejoinCheckpoints++
			must(c.ChangeRoster(t.Context(), must(must(present.Amend(rules)).Sign(cluster.Genesis.ID(), present.Record, cluster.OfflineKeys...))))
			check(t, cluster.AwaitLive(t.Context()))
		}
		if !heardAny.Load() || heardAll.Load() {
			t.Errorf("changes were announced: %t; all %d in one message: %t", heardAny.Load(), changes, heardAll.Load())
		}
	})
}
