package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

func lengthenChain(t *testing.T, cluster *inproc.Cluster, c *client.Client) {
	for range 40 {
		present := c.Verifier().Roster().Record
		must(c.ChangeRoster(t.Context(), must(present.Next().Sign(cluster.Genesis.ID(), present, cluster.OfflineKeys...))))
	}
	time.Sleep(5 * time.Second)
}

func TestALongChainCrossesASlowLinkFromOperatorsWhoAllHaveNewKeys(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, cluster, c := startWithNewKeys(t)
		lengthenChain(t, cluster, c)
		newcomer := func() *client.Client { return cluster.ClientWith(client.Config{Dial: overSlowLink(cluster, 64)}) }
		if _, err := newcomer().Lookup(client.OutlastRosters(within(t, 2*time.Minute)), "a.ark"); err != nil {
			t.Error("a lookup:", err)
		}
		if _, errs := newcomer().LookupAll(within(t, 2*time.Minute), []string{"a.ark"}, 0); errs[0] != nil {
			t.Error("a list:", errs[0])
		}
	})
}

func TestALiarThatTricklesTheChainCannotHoldARefusalBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{})
		lengthenChain(t, cluster, cluster.Client())
		slow := overSlowLink(cluster, 16)
		reader := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != cluster.Genesis.Roster.Operators[0].Addrs[0] {
				return nil, net.ErrClosed
			}
			return slow(ctx, addr)
		}})
		began := time.Now()
		if _, err := reader.Lookup(client.OutlastRosters(within(t, time.Minute)), "a.ark"); err == nil || time.Since(began) > 6*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestALookupRefusesInFiveSecondsWhileTheChainGoesOnArriving(t *testing.T) {
	for name, newKeys := range map[string]bool{"the same keys": false, "new keys": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				var cluster *inproc.Cluster
				var c *client.Client
				if newKeys {
					_, cluster, c = startWithNewKeys(t)
				} else {
					_, cluster, c = start(t, inproc.Options{})
				}
				lengthenChain(t, cluster, c)
				ctx, reader := within(t, time.Minute), cluster.ClientWith(client.Config{Dial: overSlowLink(cluster, 64)})
				for {
					began := time.Now()
					_, err := reader.Lookup(ctx, "a.ark")
					if took := time.Since(began); took > 6*time.Second || ctx.Err() != nil {
						t.Fatalf("after %v: %v", took, err)
					} else if err == nil {
						break
					}
					time.Sleep(client.RetryAfter(err))
				}
			})
		})
	}
}
