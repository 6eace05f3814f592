package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// The seats have room for eight claims a second, and a client makes ten a second for 24 s. In their order, none would wait for much over 5 s.
func TestAClientsOldestClaimDoesNotStarve(t *testing.T) {
	simulate(t, func(t *testing.T) {
		room := rate.NewLimiter(8, 8)
		ration := func(conn transport.Conn, m wire.Message) wire.Message {
			submit, ok := m.(*wire.Submit)
			if !ok {
				return m
			}
			taken := new(wire.Submit)
			for _, e := range submit.Envelopes {
				if room.Allow() {
					taken.Envelopes = append(taken.Envelopes, e)
				} else {
					conn.Send(&wire.Refusal{Record: seal.Envelope(e).Digest(), Reason: wire.Overloaded, RetryMS: 300})
				}
			}
			return taken
		}
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap { return tap{in: ration} })})
		var claimants sync.WaitGroup
		for i := range 240 {
			claimants.Go(func() {
				began := time.Now()
				if _, err := c.Save(ctx, claim(cluster, fmt.Sprintf("name%d.ark", i), alice)); err != nil || time.Since(began) > 10*time.Second {
					t.Errorf("claim %d has waited for %v while later ones were served: %v", i, time.Since(began), err)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		claimants.Wait()
	})
}
