package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

func TestAMirrorThatSendsMorePagesThanWereAskedForIsPassedOver(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var lies atomic.Int32
		widen := func(_ transport.Conn, m wire.Message) wire.Message {
			if asked, ok := m.(*wire.GetPages); ok && asked.Count == 1 && asked.First+1 < asked.Size {
				lies.Add(1)
				asked.Count = asked.Size - asked.First
			}
			return m
		}
		ctx, _, c := start(t, inproc.Options{Mirrors: 1, Wrap: tapped(func(s inproc.Server) tap {
			if s.Mirror < 0 {
				return tap{}
			}
			return tap{in: widen}
		})})
		time.Sleep(5 * time.Second)
		newest := must(c.Claim(ctx, "shop.ark", sole(alice), nil, alice)).Certified.Record
		time.Sleep(3 * time.Second)
		then := time.Now()
		for range 6 {
			time.Sleep(3 * time.Second)
			newest = must(c.Set(ctx, newest, append(newest.Data, ';'), alice)).Certified.Record
		}
		k := must(c.AwaitCheckpoint(ctx, 0))
		must(c.Consistency(ctx, &k.Checkpoint, 1))
		if proof := must(c.ProveAt(ctx, "shop.ark", then)); proof.Version != 1 || lies.Load() == 0 {
			t.Errorf("after %d lies, the proof is of version %d", lies.Load(), proof.Version)
		}
	})
}
