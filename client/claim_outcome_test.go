package client_test

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// settleClocks is how long a new cluster takes to have a checkpoint with a time.
const settleClocks = 5 * time.Second

func TestNoLookupFollowsAClaimWhetherItIsWonOrLost(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const claimants, seats = 6, 13
		var asks [claimants]atomic.Int64
		var won, lost atomic.Int64
		cluster := inproc.StartSimulated(t, inproc.Options{Operators: seats, Wrap: tapped(func(inproc.Server) tap {
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				if _, isAsk := m.(*wire.Ask); isAsk && !seeksProof(m) {
					asks[netip.MustParseAddrPort(conn.Remote().Addr.String()).Addr().As4()[3]].Add(1)
				}
				return m
			}}
		})})
		time.Sleep(settleClocks)
		claim := func(host byte) func() {
			c, key := cluster.ClientWith(client.Config{Dial: cluster.DialFrom(host)}), record.GenerateKey()
			return func() {
				if _, err := c.Claim(t.Context(), "a.ark", sole(key), nil, key); err == nil {
					won.Add(1)
				} else if errors.Is(err, client.ErrLost) {
					lost.Add(1)
				}
			}
		}
		alone := cluster.ClientWith(client.Config{Dial: cluster.DialFrom(0)})
		if must(alone.Claim(t.Context(), "b.ark", sole(alice), nil, alice)); asks[0].Load() != 0 {
			t.Errorf("a claimant with no rival has asked %d times", asks[0].Load())
		}
		var race sync.WaitGroup
		for host := range byte(claimants - 1) {
			race.Go(claim(host))
		}
		race.Wait()
		time.Sleep(time.Minute) // The winner is then shown by a path to a checkpoint.
		if claim(claimants - 1)(); won.Load() != 1 || lost.Load() != claimants-1 {
			t.Errorf("%d won and %d lost", won.Load(), lost.Load())
		}
		for host := range claimants {
			if asked := asks[host].Load(); asked > 0 {
				t.Errorf("claimant %d has asked %d times", host, asked)
			}
		}
	})
}

func TestANameThatWasWonAndReleasedAMomentAgoIsTaken(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, first := start(t, inproc.Options{Operators: 13})
		time.Sleep(settleClocks)
		second := cluster.Client()
		check(t, second.Connect(ctx))
		for i := range 5 {
			name := fmt.Sprint("brief-", i)
			must(first.Release(ctx, expect(t, cluster, true, 1)(first.Claim(ctx, name, sole(alice), nil, alice)), alice))
			expect(t, cluster, true, 3)(second.Claim(ctx, name, sole(bob), nil, bob))
		}
	})
}

// replayVersion1 returns a cluster in which Alice has claimed a.ark. Every seat answers each later claim of version 1 with her certificate, in
// one of its two forms.
func replayVersion1(t *testing.T, byPath bool) (*inproc.Cluster, *record.Record) {
	var replayed atomic.Pointer[cert.Certified]
	cluster := inproc.StartSimulated(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap {
		return tap{out: func(_ transport.Conn, m wire.Message) wire.Message {
			if o, ok := m.(*wire.Outcome); ok && o.Slot.Version == 1 && replayed.Load() != nil {
				return &wire.Outcome{Slot: o.Slot, Certified: replayed.Load()}
			}
			return m
		}}
	})})
	time.Sleep(settleClocks)
	c := cluster.Client()
	first := must(c.Claim(t.Context(), "a.ark", sole(alice), nil, alice)).Certified
	if byPath {
		time.Sleep(settleClocks)
		first = must(c.Lookup(t.Context(), "a.ark")).Certified()
	}
	if (first.Certificate == nil) != byPath {
		t.Fatal("the certificate has the other form")
	}
	replayed.Store(first)
	return cluster, first.Record
}

func TestAFirstOwnerOfLongAgoKeepsNobodyFromAReleasedName(t *testing.T) {
	for _, byPath := range []bool{false, true} {
		t.Run(fmt.Sprint("by a path: ", byPath), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				cluster, first := replayVersion1(t, byPath)
				must(cluster.Client().Release(t.Context(), first, alice))
				time.Sleep(31 * time.Second)
				expect(t, cluster, true, 3)(cluster.Client().Claim(t.Context(), "a.ark", sole(bob), nil, bob))
			})
		})
	}
}

func TestAFirstOwnerOfAMomentAgoKeepsNobodyFromAReleasedName(t *testing.T) {
	for _, byPath := range []bool{false, true} {
		t.Run(fmt.Sprint("by a path: ", byPath), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				cluster, first := replayVersion1(t, byPath)
				must(cluster.Client().Release(t.Context(), first, alice))
				expect(t, cluster, true, 3)(cluster.Client().Claim(t.Context(), "a.ark", sole(bob), nil, bob))
			})
		})
	}
}

func TestAClaimantIsNotToldThatItHasLostToItself(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, first := replayVersion1(t, true)
		must(cluster.Client().Set(t.Context(), first, []byte("edited"), alice))
		expect(t, cluster, true, 2)(cluster.Client().Claim(t.Context(), "a.ark", sole(alice), []byte("edited"), alice))
	})
}
