package mirror_test

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestACitysMirrorsShareOneFeedAndLeaveOneThatFailsThem(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*wire.Pages) wire.Message{
		"silent":  func(*wire.Pages) wire.Message { return nil },
		"forging": func(m *wire.Pages) wire.Message { return &wire.Pages{ID: m.ID, Pages: [][]byte{{1}}, Proof: m.Proof} },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				var mu sync.Mutex
				fed, liar := map[int]bool{}, -2 // the mirrors that have asked an operator for pages
				cluster := inproc.StartSimulated(t, inproc.Options{Mirrors: 4, Wrap: func(c *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
					return func(conn transport.Conn) transport.Conn {
						return &filter{conn, func(m wire.Message) wire.Message {
							mu.Lock()
							defer mu.Unlock()
							switch m := m.(type) {
							case *wire.Pages:
								if s.Mirror == liar {
									return spoil(m)
								}
							case *wire.GetPages:
								if _, seated := c.Genesis.Roster.Seat(conn.Remote().Key); seated && s.Mirror >= 0 {
									fed[s.Mirror] = true
								}
							}
							return m
						}}
					}
				}})
				r, names := &reader{T: t, cluster: cluster}, uint64(0)
				// round lets the mirrors settle, makes a claim, and returns those that fetch it from the operators. All must have it soon.
				round := func() []int {
					time.Sleep(30 * time.Second)
					names++
					r.claim(fmt.Sprintf("name-%d.ark", names))
					time.Sleep(6 * time.Second)
					for _, addr := range cluster.Genesis.Mirrors {
						conn := must(transport.Dialer{Registry: cluster.Genesis.ID(), TCP: cluster.Dial}.Dial(t.Context(), addr, 0, record.PublicKey{}))
						conn.Send(&wire.GetStatus{ID: 1})
						if has := must(conn.Recv()).(*wire.Status).Checkpoint.Names; has != names {
							t.Errorf("a mirror has %d names of %d", has, names)
						}
						conn.Close()
					}
					mu.Lock()
					defer mu.Unlock()
					defer clear(fed)
					return slices.Sorted(maps.Keys(fed))
				}
				first := round()
				if len(first) != 1 {
					t.Fatalf("the operators feed mirrors %v", first)
				}
				mu.Lock()
				liar = first[0]
				mu.Unlock()
				round()
				if then := round(); len(then) != 2 {
					t.Fatalf("beside a liar, the operators feed mirrors %v", then)
				}
			})
		})
	}
}
