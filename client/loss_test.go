package client_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// outcomesThrough starts a registry whose seats pass each outcome for a client through a function.
func outcomesThrough(t *testing.T, edit func(transport.Conn, *wire.Outcome) wire.Message) *inproc.Cluster {
	out := func(conn transport.Conn, m wire.Message) wire.Message {
		if outcome, ok := m.(*wire.Outcome); ok {
			return edit(conn, outcome)
		}
		return m
	}
	return inproc.StartSimulated(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap { return tap{out: out} })})
}

func TestTheProofOfAnEarlierLossKeepsNobodyFromAReleasedName(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var earlier atomic.Pointer[wire.Outcome]
		var replays atomic.Int64
		cluster := outcomesThrough(t, func(_ transport.Conn, m *wire.Outcome) wire.Message {
			if m.Loss != nil {
				earlier.CompareAndSwap(nil, m)
			}
			if replays.Add(-1) >= 0 {
				return earlier.Load()
			}
			return m
		})
		c, loser := cluster.Client(), record.GenerateKey()
		won := must(c.Claim(t.Context(), "a.ark", sole(alice), nil, alice)).Certified.Record
		if _, err := c.Claim(t.Context(), "a.ark", sole(loser), nil, loser); !errors.Is(err, client.ErrLost) || earlier.Load() == nil {
			t.Fatal("the loss had no proof:", err)
		}
		release := won.Next()
		release.Give(record.Owner{})
		must(c.SaveAfter(t.Context(), won, must(release.Sign(cluster.Genesis.ID(), won, alice))))
		replays.Store(1)
		if _, err := c.Claim(t.Context(), "a.ark", sole(loser), nil, loser); err != nil {
			t.Error(err)
		}
	})
}

// One Client has two claims of the name. The first outcome ends both deliveries, and has a proof for only one.
func TestALoserTakesAProofThatComesWhileItsLookupIsUnanswered(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var deaf atomic.Bool
		var proofs atomic.Int64
		in := func(_ transport.Conn, m wire.Message) wire.Message {
			if _, isAsk := m.(*wire.Ask); isAsk && deaf.Load() && !seeksProof(m) {
				return nil
			}
			return m
		}
		out := func(conn transport.Conn, m wire.Message) wire.Message {
			if outcome, ok := m.(*wire.Outcome); ok && outcome.Loss != nil && proofs.Add(1) > 1 {
				time.AfterFunc(200*ms, func() { conn.Send(m) })
				return nil
			}
			return m
		}
		ctx, _, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap { return tap{in: in, out: out} })})
		must(c.Claim(ctx, "a.ark", sole(alice), nil, alice))
		deaf.Store(true)
		var losers sync.WaitGroup
		for range 2 {
			losers.Go(func() {
				key, began := record.GenerateKey(), time.Now()
				if _, err := c.Claim(ctx, "a.ark", sole(key), nil, key); !errors.Is(err, client.ErrLost) || time.Since(began) > time.Second {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
			})
		}
		losers.Wait()
	})
}
