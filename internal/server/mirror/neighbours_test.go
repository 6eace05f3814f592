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
	"github.com/ark-registry/ark/roster"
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

// A feedWatch notes which operators each mirror asks for pages, and can hold up the mirrors' pages.
type feedWatch struct {
	mu    sync.Mutex
	asked map[int]roster.Set // by mirror
	until time.Time          // when the pages that mirrors send are let go
}

func (w *feedWatch) wrap(c *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
	return func(conn transport.Conn) transport.Conn {
		return &filter{conn, func(m wire.Message) wire.Message {
			w.mu.Lock()
			defer w.mu.Unlock()
			switch m.(type) {
			case *wire.Pages:
				if s.Mirror >= 0 && time.Now().Before(w.until) {
					time.AfterFunc(time.Until(w.until), func() { conn.Send(m) })
					return nil
				}
			case *wire.GetPages:
				if seat, seated := c.Genesis.Roster.Seat(conn.Remote().Key); seated && s.Mirror >= 0 {
					w.asked[s.Mirror] = w.asked[s.Mirror].With(seat)
				}
			}
			return m
		}}
	}
}

// rush claims names for a while, at whose start the mirrors' pages are held up for some time. It returns whom each mirror has asked meanwhile.
func (w *feedWatch) rush(r *reader, length, held time.Duration) map[int]roster.Set {
	asked := map[int]roster.Set{}
	w.mu.Lock()
	w.asked, w.until = asked, time.Now().Add(held)
	w.mu.Unlock()
	writer, key := r.cluster.Client(), record.GenerateKey()
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		must(writer.Claim(r.Context(), fmt.Sprintf("name-%d.ark", time.Now().UnixMilli()), record.Sole(key.Public()), nil, key))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(asked)
}

func TestACityKeepsItsFeedThroughALapseButNotThroughMany(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := &feedWatch{asked: map[int]roster.Set{}}
		r := &reader{T: t, cluster: inproc.StartSimulated(t, inproc.Options{Mirrors: 4, Certified: true, Wrap: w.wrap})}
		time.Sleep(30 * time.Second)
		first := w.rush(r, 5*time.Second, 0)
		for mirror, seats := range first {
			if len(first) != 1 || seats != roster.Set(0).With(mirror) {
				t.Fatalf("one relay should ask its own operator, but the relays have asked %v", first)
			}
		}
		const lapse = 2500 * time.Millisecond
		if during := w.rush(r, 2*lapse, lapse); len(during) != 4 {
			t.Fatalf("only %v have turned to the operators for late pages", during)
		}
		if after := w.rush(r, 5*time.Second, 0); !maps.Equal(after, first) {
			t.Fatalf("after one lapse the relays have asked %v, and before it %v", after, first)
		}
		for range 7 {
			w.rush(r, 2*lapse, lapse)
		}
		if after := w.rush(r, 5*time.Second, 0); len(after) < 2 {
			t.Fatalf("after many lapses the relays have asked only %v", after)
		}
	})
}
