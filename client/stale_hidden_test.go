package client_test

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

func TestAServerWithAnEmptyLedgerCannotDenyANameToAHiddenStaleLookup(t *testing.T) {
	simulate(t, func(t *testing.T) {
		showNothing := func(conn transport.Conn, m wire.Message) wire.Message {
			empty := new(cert.CertifiedCheckpoint)
			switch m := m.(type) {
			case *wire.Peek:
				conn.Send(&wire.Answer{ID: m.ID, Answer: cert.Answer{Checkpoint: empty, Items: make([]cert.Item, 1)}})
			case *wire.GetLeaves:
				conn.Send(&wire.Leaves{ID: m.ID, Checkpoint: empty, Subtrees: make([]crowd.Subtree, len(m.Branches))})
			default:
				return m
			}
			return nil
		}
		ctx, cluster, c := start(t, inproc.Options{Mirrors: 2, Wrap: tapped(func(s inproc.Server) tap {
			if s.Mirror == 0 {
				return tap{in: showNothing}
			}
			return tap{}
		})})
		must(c.Claim(ctx, "a.ark", sole(alice), nil, alice))
		time.Sleep(5 * time.Second)
		cluster.Stop(0, 1, 2, 3)
		for range 20 {
			if result := must(cluster.PlainClient(client.Config{}).LookupStale(ctx, "a.ark")); result.Record == nil {
				t.Fatal("a saved name is called unclaimed")
			}
		}
	})
}

func TestAHiddenStaleLookupIsAnsweredBetweenKeysAndShowsNoFreeName(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var spy eavesdropper
		ctx, cluster, _, _ := startBetweenKeys(t, spy.options())
		c := cluster.PlainClient(client.Config{})
		if result, err := c.LookupStale(ctx, "a.ark"); err != nil || result.Record == nil {
			t.Errorf("a claimed name gives %v, %v", result, err)
		}
		if result, err := c.LookupStale(ctx, "b.ark"); err != nil || result.Record != nil || len(spy.take("b.ark")) > 0 {
			t.Errorf("a free name is shown to a server, or gives %v, %v", result, err)
		}
		cluster.Stop(2)
		if result, err := c.LookupStale(ctx, "b.ark"); err == nil {
			t.Errorf("no more operators answer than may lie, and a free name gives %v", result)
		}
	})
}
