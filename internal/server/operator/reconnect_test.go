package operator_test

import (
	"context"
	"crypto/rand"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

func TestARestartedOperatorServesClaimsAsSoonAsItsConnectionsAreBack(t *testing.T) {
	restartAndClaim(t, 0)
}

func TestARestartedOperatorServesClaimsAtOnceThoughItHasMissedManySeatsBundles(t *testing.T) {
	restartAndClaim(t, 0, 1, 3)
}

// restartAndClaim has some seats take a claim while seat 2 is down. Each peer's connections then come back 10 ms apart, while claims go on.
func restartAndClaim(t *testing.T, missed ...int) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{Dial: func(c *inproc.Cluster, _ inproc.Server) transport.DialFunc {
			turn := make(chan struct{}, 1)
			return func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := c.Dial(ctx, addr)
				if err == nil {
					turn <- struct{}{}
					time.Sleep(10 * time.Millisecond)
					<-turn
				}
				return conn, err
			}
		}})
		key, sealer := record.GenerateKey(), seal.NewSealer(c.Genesis.ID(), c.Genesis.Roster)
		claimAt := func(seat int) time.Duration {
			o, began := c.Genesis.Roster.Operators[seat], time.Now()
			conn := must(transport.Dialer{Registry: c.Genesis.ID(), TCP: c.Dial}.Dial(t.Context(), o.Addrs[0], 0, o.Key))
			defer conn.Close()
			claim := must(record.Content{Name: strings.ToLower(rand.Text()) + ".ark", Version: 1, Owner: record.Sole(key.Public())}.Sign(c.Genesis.ID(), nil, key))
			for m := (&wire.Submit{Envelopes: [][]byte{sealer.Seal(claim)}}); ; time.Sleep(20 * time.Millisecond) {
				conn.Send(m)
				if _, saved := must(conn.Recv()).(*wire.Outcome); saved {
					return time.Since(began)
				}
			}
		}
		for range 2 {
			time.Sleep(10 * time.Second)
			c.Stop(2)
			for _, seat := range missed {
				claimAt(seat)
			}
			var others sync.WaitGroup
			others.Go(func() {
				for range 5 {
					claimAt(0)
				}
			})
			c.Restart(2)
			if took := claimAt(2); took > time.Second {
				t.Errorf("its first claim took %v", took)
			}
			others.Wait()
		}
	})
}
