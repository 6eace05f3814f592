package mirror_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestAMirrorFetchesFromItsUpstreamUnlessThatFailsIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		serve         func(*wire.Pages) wire.Message
		needOperators bool
	}{
		"honest": {func(m *wire.Pages) wire.Message { return m }, false},
		"silent": {func(*wire.Pages) wire.Message { return nil }, true},
		"empty":  {func(m *wire.Pages) wire.Message { return &wire.Pages{ID: m.ID} }, true},
		"forging": {func(m *wire.Pages) wire.Message {
			forged := *m
			forged.Pages = slices.Repeat([][]byte{[]byte("a forgery")}, len(m.Pages))
			return &forged
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				var askedOperators atomic.Bool
				cluster := inproc.StartSimulated(t, inproc.Options{Mirrors: 2, Chained: true, Wrap: func(c *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
					return func(conn transport.Conn) transport.Conn {
						return &filter{conn, func(m wire.Message) wire.Message {
							switch m := m.(type) {
							case *wire.Pages:
								if s.Mirror == 0 {
									return test.serve(m)
								}
							case *wire.GetPages:
								if _, seated := c.Genesis.Roster.Seat(conn.Remote().Key); seated && s.Mirror == 1 {
									askedOperators.Store(true)
								}
							}
							return m
						}}
					}
				}})
				conn := must(transport.Dialer{Registry: cluster.Genesis.ID(), TCP: cluster.Dial}.Dial(t.Context(), cluster.Genesis.Mirrors[1], 0, record.PublicKey{}))
				defer conn.Close()
				defer time.AfterFunc(time.Minute, func() { conn.Close() }).Stop()
				r := &reader{T: t, Conn: conn, cluster: cluster}
				r.Send(&wire.Follow{})
				for names := range uint64(5) {
					r.claim(fmt.Sprintf("name-%d.ark", names))
					for must(r.Recv()).(*wire.Checkpoint).Certified.Names <= names {
					}
				}
				if askedOperators.Load() != test.needOperators {
					t.Fatalf("it asked the operators for pages: %v", askedOperators.Load())
				}
			})
		})
	}
}
