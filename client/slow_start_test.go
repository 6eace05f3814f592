package client_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
)

// A slowStarter is a connection whose handshake takes over a second.
type slowStarter struct {
	net.Conn
	first sync.Once
}

func (c *slowStarter) Read(p []byte) (int, error) {
	c.first.Do(func() { time.Sleep(1200 * time.Millisecond) })
	return c.Conn.Read(p)
}

func TestAClientThatIsItselfSlowStaysWithTheRelays(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, _ := start(t, threeRelaysEach)
		board := &switchboard{cluster: cluster}
		slowly := func(ctx context.Context, addr string) (net.Conn, error) {
			time.Sleep(400 * time.Millisecond)
			conn, err := board.dial(ctx, addr)
			return &slowStarter{Conn: conn}, err
		}
		must(cluster.ClientWith(client.Config{Dial: slowly}).Save(ctx, claim(cluster, "a.ark", alice)))
		if made, _ := board.operators(); made > 0 {
			t.Errorf("it made %d connections to operators", made)
		}
	})
}
