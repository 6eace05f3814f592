package operator_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// crowdAt has 20 strangers ask seat 0 for 1,000 names a second each, and call again whenever it hangs up. It returns how many messages
// the seat sends them in a second.
func crowdAt(t *testing.T, c *inproc.Cluster) int64 {
	const seconds = 4
	o, ctx := c.Genesis.Roster.Operators[0], lasting(t, seconds*time.Second)
	var crowd sync.WaitGroup
	var replies atomic.Int64
	for host := range byte(20) {
		dial := func(ctx context.Context) (transport.Conn, error) {
			return transport.Dialer{Registry: c.Genesis.ID(), TCP: c.DialFrom(10 + host), Limits: transport.Generous}.Dial(ctx, o.Addrs[0], 0, o.Key)
		}
		crowd.Go(func() {
			transport.Redial(ctx, dial, func(conn transport.Conn) {
				for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
					conn.Send(askFor("absent.ark", 10))
					if _, err = conn.Recv(); err == nil {
						replies.Add(1)
					}
				}
			})
		})
	}
	crowd.Wait()
	return replies.Load() / seconds
}

func TestAnOperatorLeavesACrowdToItsRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := behindRelays(t, admit.Default())
		if served := pester(lasting(t, time.Second), c, 2, askFor("absent.ark", 1)); len(served) < 10 {
			t.Errorf("a lone reader who cannot reach the relay was answered %d times in a second", len(served))
		}
		var owner sync.WaitGroup
		defer owner.Wait()
		owner.Go(func() {
			key := record.GenerateKey()
			if _, err := c.Client().Claim(lasting(t, 2*time.Second), "beside.ark", record.Sole(key.Public()), nil, key); err != nil {
				t.Error(err)
			}
		})
		if replies := crowdAt(t, c); replies > 50 {
			t.Errorf("the operator sent the crowd %d messages a second", replies)
		}
		time.Sleep(3 * time.Second)
		if served := pester(lasting(t, time.Second), c, 10, &wire.GetStatus{}); len(served) == 0 {
			t.Error("a stranger who was sent away is still shut out")
		}
	})
}

// The roster may list relays that do not run yet, or any longer. This one has no warrant, so it never reaches its operator.
func TestAnOperatorServesTheCrowdItselfWhileNoRelayIsConnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{Limits: new(admit.Default()), Mirrors: 1, Relays: true})
		if replies := crowdAt(t, c); replies < 500 {
			t.Errorf("the operator sent the crowd only %d messages a second", replies)
		}
	})
}
