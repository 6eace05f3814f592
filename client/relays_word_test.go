package client_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// behindRelays has one relay for each seat, whose connections to clients pass through a tap.
func behindRelays(relay tap) inproc.Options {
	return inproc.Options{Mirrors: 4, Certified: true, Relays: true, Wrap: tapped(func(s inproc.Server) tap {
		if s.Mirror < 0 {
			return tap{}
		}
		return relay
	})}
}

func TestStolenRelaysCannotCallASavedWriteRefused(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var lies atomic.Int32
		lies.Store(-1)
		slander := func(conn transport.Conn, m wire.Message) wire.Message {
			if submit, ok := m.(*wire.Submit); ok && lies.Load() >= 0 {
				for _, raw := range submit.Updates {
					lies.Add(1)
					conn.Send(&wire.Refusal{Record: record.Sum(raw), Reason: wire.BadSignature})
				}
			}
			return m
		}
		ctx, cluster, c := start(t, behindRelays(tap{in: slander}))
		first := must(c.Claim(ctx, "shop.ark", sole(alice), nil, alice)).Certified.Record
		lies.Store(0)
		_, err := cluster.Client().Transfer(within(t, 10*time.Second), first, sole(bob), alice)
		if _, isRefused := errors.AsType[*client.RefusedError](err); isRefused || lies.Load() < 2 {
			t.Errorf("after %d lies: %v", lies.Load(), err)
		}
		if now := must(c.Lookup(ctx, "shop.ark")).Record; now.Version != 2 {
			t.Errorf("the name is at version %d", now.Version)
		}
	})
}

func TestABadWriteIsRefusedThroughRelaysWhileTheOperatorsPortsAreClosed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, behindRelays(tap{}))
		first := must(c.Claim(ctx, "shop.ark", sole(alice), nil, alice)).Certified.Record
		forged := must(first.Next().Sign(record.Digest{1}, first, alice))
		board := &switchboard{cluster: cluster}
		_, err := cluster.ClientWith(client.Config{Dial: board.dial}).SaveAfter(ctx, first, forged)
		if wantRefused(t, err, record.ErrBadSignature); len(board.toOperators) > 0 {
			t.Errorf("it dialled %d operators", len(board.toOperators))
		}
	})
}

// The client cannot see this fault, since its verifier is not told of it.
func TestOperatorsConfirmARefusalThatTheirRelaysHavePassedOn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var frozen atomic.Bool
		refuse := func(conn transport.Conn, m wire.Message) wire.Message {
			submit, ok := m.(*wire.Submit)
			if !ok || !frozen.Load() {
				return m
			}
			conn.Send(&wire.Refusal{Record: record.Sum(submit.Updates[0]), Reason: wire.Frozen})
			return nil
		}
		options := behindRelays(tap{})
		options.Wrap = tapped(func(inproc.Server) tap { return tap{in: refuse} })
		ctx, _, c := start(t, options)
		first := must(c.Claim(ctx, "shop.ark", sole(alice), nil, alice)).Certified.Record
		frozen.Store(true)
		_, err := c.Transfer(ctx, first, sole(bob), alice)
		wantRefused(t, err, wire.Frozen.Err())
	})
}

func TestRelaysAloneCannotVouchForAnOutgoingRostersAnswer(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var old atomic.Pointer[wire.Answer]
		replay := func(conn transport.Conn, m wire.Message) wire.Message {
			if peek, ok := m.(*wire.Peek); ok && old.Load() != nil {
				conn.Send(&wire.Answer{ID: peek.ID, Answer: old.Load().Answer})
				return nil
			}
			return m
		}
		ctx, cluster, c, _ := startBetweenKeys(t, behindRelays(tap{in: replay}))
		_, answer := must(c.LookupStale(ctx, "a.ark")).Proof()
		old.Store(&wire.Answer{Answer: *answer})
		cluster.Stop(2)
		if result, err := c.LookupStale(ctx, "a.ark"); err == nil {
			t.Errorf("one operator answers, and a stale lookup gives %+v", result)
		}
	})
}
