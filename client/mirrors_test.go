package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// onlyMirrors dials the cluster's mirrors, and cannot reach its operators.
func onlyMirrors(cluster *inproc.Cluster) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if !slices.Contains(cluster.Genesis.Mirrors, addr) {
			return nil, net.ErrClosed
		}
		return cluster.Dial(ctx, addr)
	}
}

func TestCertifiedMirrorsStandInForTheirSeats(t *testing.T) {
	cluster, key := inproc.Start(t, inproc.Options{Shards: 2, Mirrors: 4, Certified: true, Relays: true}), record.GenerateKey()
	if mirrors := must(forwarding.Through(cluster.Client()).CertifiedMirrors(t.Context())); len(mirrors) != 4 {
		t.Fatalf("the certified mirrors are %v", mirrors)
	}
	c := cluster.ClientWith(client.Config{Dial: onlyMirrors(cluster)})
	claim := must(c.Claim(t.Context(), "a.ark", record.Sole(key.Public()), nil, key)).Certified.Record
	for seat := range 4 { // whichever operator dies behind its mirror
		cluster.Stop(seat)
		claim = must(c.Set(t.Context(), claim, []byte{byte('a' + seat)}, key)).Certified.Record
		cluster.Restart(seat)
		if err := cluster.AwaitLive(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	must(c.Evidence(t.Context()))
}

func TestAClaimForAnOldRosterIsSealedAgainThroughAMirror(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{Mirrors: 1, Certified: true, Relays: true})
		first := cluster.Genesis.Roster
		rules := first.Rules
		rules.ClaimBytes++
		must(c.ChangeRoster(ctx, must(must(first.Amend(rules)).Sign(cluster.Genesis.ID(), first.Record, cluster.OfflineKeys...))))
		must(c.Save(ctx, claim(cluster, "a.ark", alice))) // by now the new epoch has begun
		stale := cluster.ClientWith(client.Config{Dial: onlyMirrors(cluster)})
		must(stale.Save(ctx, claim(cluster, "b.ark", alice)))
	})
}

func TestOneSeatsMirrorCannotPassForAnothers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, key := inproc.StartSimulated(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true}), record.GenerateKey()
		// Seat 0's mirror answers at the address of each other seat's relay.
		mirrors := cluster.Genesis.Mirrors
		c := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if !slices.Contains(mirrors[1:], addr) {
				return nil, net.ErrClosed
			}
			return cluster.Dial(ctx, mirrors[0])
		}})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := c.Claim(ctx, "a.ark", record.Sole(key.Public()), nil, key)
		if _, refused := err.(*client.RefusedError); !refused {
			t.Fatalf("the claim was sent to the mirror: %v", err)
		}
	})
}

// A briefCounter counts the answers that leave their checkpoint out.
type briefCounter struct {
	transport.Conn
	count *atomic.Int64
}

func (c briefCounter) Send(m wire.Message) {
	if answer, ok := m.(*wire.Answer); ok && answer.Brief {
		c.count.Add(1)
	}
	c.Conn.Send(m)
}

func TestAReaderIsNotSentItsCheckpointAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var brief atomic.Int64
		cluster, key := inproc.StartSimulated(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn { return briefCounter{conn, &brief} }
		}}), record.GenerateKey()
		c := cluster.Client()
		must(c.Claim(t.Context(), "a.ark", record.Sole(key.Public()), nil, key))
		for range 50 {
			ask, answer := must(c.Lookup(t.Context(), "a.ark")).Proof()
			must(c.Verifier().Answer(ask, answer))
		}
		if brief.Load() < 25 {
			t.Errorf("%d of 50 answers were brief", brief.Load())
		}
	})
}

func TestACrowdWritesThroughMirrorsWhileAnOperatorDies(t *testing.T) {
	const clients, claimsEach = 20, 100
	cluster, key := inproc.Start(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true}), record.GenerateKey()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ended := make(chan error, clients*claimsEach)
	for i := range clients {
		c := cluster.ClientWith(client.Config{Dial: onlyMirrors(cluster)})
		for j := range claimsEach {
			time.AfterFunc(time.Duration(j)*10*time.Millisecond, func() {
				_, err := c.Claim(ctx, fmt.Sprintf("n%d-%d.ark", i, j), record.Sole(key.Public()), nil, key)
				ended <- err
			})
		}
	}
	for n := range cap(ended) {
		if err := <-ended; err != nil {
			t.Fatal(err)
		}
		if n == claimsEach {
			cluster.Stop(0)
		}
	}
}
