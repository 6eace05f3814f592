package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// The relays answer pings and pass writes on, but hear nothing from their operators, who are well. The time allowed is the default --timeout of a command.
func TestAClaimGetsPastDeafRelaysInTheTimeOfACommand(t *testing.T) {
	knownbug.Expect(t, "deaf-relays-hold-a-claim", "the claim has no outcome in time")
	simulate(t, func(t *testing.T) {
		var deaf atomic.Bool
		ctx, cluster, other := start(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true, Wrap: tapped(func(s inproc.Server) tap {
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				if fromOperator := conn.Remote().Key != (record.PublicKey{}); s.Mirror >= 0 && fromOperator && deaf.Load() {
					return nil
				}
				return m
			}}
		})})
		must(other.Save(ctx, claim(cluster, "before.ark", alice)))
		time.Sleep(3 * time.Second) // Without a recent checkpoint to show, a relay would be sent a lookup, and be left for refusing it.
		deaf.Store(true)
		if _, err := cluster.Client().Save(within(t, 15*time.Second), claim(cluster, "a.ark", alice)); err != nil {
			t.Error("the claim has no outcome in time:", err)
		}
	})
}
