package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

// A dialer with no timeout waits for the kernel's next SYN, which after a long outage is a minute away.
func TestADialThatBeganInAnOutageDoesNotOutlastIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, _ := start(t, inproc.Options{})
		var healed atomic.Bool
		c := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if healed.Load() {
				return cluster.Dial(ctx, addr)
			}
			return neverAnswers(ctx, addr)
		}})
		_, err := c.Lookup(ctx, "a.ark")
		wantRefused(t, err, client.ErrUnavailable)
		healed.Store(true)
		time.Sleep(3 * time.Second)
		if _, err := c.Lookup(ctx, "a.ark"); err != nil {
			t.Fatal("the network is back, and a lookup is refused:", err)
		}
		must(c.Save(ctx, claim(cluster, "a.ark", alice)))
	})
}
