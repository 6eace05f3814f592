package client_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestTheFeedHasEverySavedUpdateOnceACheckpointHasBeenAwaited(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var stalled atomic.Bool
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap {
			return tap{out: func(_ transport.Conn, m wire.Message) wire.Message {
				if _, isBlock := m.(*wire.Proposal); isBlock && stalled.Load() {
					return nil
				}
				return m
			}}
		})})
		newest, reader := must(c.Claim(ctx, "shop.ark", sole(alice), nil, alice)).Certified.Record, cluster.Client()
		for _, standstill := range []bool{false, true, false} {
			cursor := must(reader.CursorNow(ctx))
			stalled.Store(standstill)
			newest = must(c.Set(ctx, newest, append(newest.Data, 'x'), alice)).Certified.Record
			if standstill {
				brief, cancel := context.WithTimeout(ctx, 6*time.Second)
				_, err := reader.AwaitCheckpoint(brief, 0)
				if cancel(); !errors.Is(err, client.ErrUnavailable) {
					t.Fatalf("in a standstill, got %v", err)
				}
				stalled.Store(false)
			}
			began := time.Now()
			must(reader.AwaitCheckpoint(ctx, 0))
			t.Log("after a write, it took", time.Since(began))
			records, _, err := reader.Changes(ctx, cursor)
			if !slices.ContainsFunc(records, func(r *record.Record) bool { return r.Digest() == newest.Digest() }) {
				t.Fatalf("the feed lacks version %d: %v", newest.Version, err)
			}
		}
		for range 5 {
			time.Sleep(3100 * time.Millisecond)
			began := time.Now()
			must(reader.AwaitCheckpoint(ctx, 0))
			t.Log("in an idle shard, it took", time.Since(began))
		}
	})
}
