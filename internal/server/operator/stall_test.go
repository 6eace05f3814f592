package operator_test

import (
	"context"
	"crypto/rand"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// A stalling connection holds up what is written to it until some time, as TCP does after a lost packet.
type stalling struct {
	net.Conn
	until atomic.Int64 // in Unix nanoseconds
}

func (c *stalling) Write(p []byte) (int, error) {
	time.Sleep(time.Until(time.Unix(0, c.until.Load())))
	return c.Conn.Write(p)
}

// With one of four operators down, every claim needs the leader's bundles, blocks and votes to reach seat 1.
func TestNoSingleStalledConnectionHoldsUpAClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, stall, slowest = 30, 280 * time.Millisecond, 240 * time.Millisecond
		links := wan.Links{Memory: new(wan.Memory), Matrix: &wan.Matrix{RTT: slices.Repeat([][]float64{slices.Repeat([]float64{roundTrip}, 4)}, 4)}}
		made := make(chan *stalling, 100)
		c := inproc.StartSimulated(t, inproc.Options{Network: links.Memory, Dial: func(c *inproc.Cluster, s inproc.Server) transport.DialFunc {
			dial := links.Network(c.Genesis).Dialer(wan.OperatorHost(s.Seat))
			return func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := dial(ctx, addr)
				if err != nil || s.Seat != 0 || addr != c.Genesis.Roster.Operators[1].Addrs[0] {
					return conn, err
				}
				stalls := &stalling{Conn: conn}
				made <- stalls
				return stalls, nil
			}
		}})
		c.Stop(3)
		time.Sleep(3 * time.Second)

		key, sealer, leader := record.GenerateKey(), seal.NewSealer(c.Genesis.ID(), c.Genesis.Roster), c.Genesis.Roster.Operators[0]
		client := must(transport.Dialer{Registry: c.Genesis.ID(), TCP: c.Dial}.Dial(t.Context(), leader.Addrs[0], 0, leader.Key))
		defer client.Close()
		if len(made) < int(wire.Channels) {
			t.Fatalf("only %d connections were made", len(made))
		}
		for range len(made) {
			(<-made).until.Store(time.Now().Add(stall).UnixNano())
			const claims = 20
			var sent sync.Map // when each slot was claimed
			go func() {
				for range claims {
					claim := must(record.Content{Name: strings.ToLower(rand.Text()) + ".ark", Version: 1, Owner: record.Sole(key.Public())}.Sign(c.Genesis.ID(), nil, key))
					sent.Store(claim.Slot(), time.Now())
					m := new(wire.Submit)
					m.Envelopes = append(m.Envelopes, sealer.Seal(claim))
					client.Send(m)
					time.Sleep(stall / claims)
				}
			}()
			for range claims {
				began, _ := sent.Load(must(client.Recv()).(*wire.Outcome).Slot)
				if took := time.Since(began.(time.Time)); took > slowest {
					t.Errorf("a claim took %v", took)
				}
			}
		}
	})
}
