package mirror_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// from connects to the mirror from another address.
func (r *reader) from(host byte) transport.Conn {
	dialer := transport.Dialer{Registry: r.cluster.Genesis.ID(), TCP: r.cluster.DialFrom(host)}
	conn := must(dialer.Dial(r.Context(), r.cluster.Genesis.Mirrors[0], 0, record.PublicKey{}))
	context.AfterFunc(r.Context(), func() { conn.Close() })
	return conn
}

// flood sends a message every 10 ms until the test ends, and counts the refusals.
func (r *reader) flood(host byte, refusals *atomic.Int64, next func() wire.Message) {
	conn := r.from(host)
	go func() {
		for m, err := conn.Recv(); err == nil; m, err = conn.Recv() {
			if _, refused := m.(*wire.Refusal); refused {
				refusals.Add(1)
			}
		}
	}()
	go func() {
		for ; r.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			conn.Send(next())
		}
	}()
}

func await(refusals *atomic.Int64, count int64) {
	for refusals.Load() < count {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestLiarsAndOnePassingRefusalDoNotEndAQuestion(t *testing.T) {
	for name, delay := range map[string]time.Duration{"prompt": 0, "later than the mirror's patience": 550 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				var refusedOnce atomic.Bool
				r := start(t, inproc.Options{Wrap: filtered(func(_ *inproc.Cluster, s inproc.Server, m wire.Message) wire.Message {
					statement, ok := m.(*wire.Statement)
					switch {
					case !ok || s.Seat > 1 || s.Seat == 1 && refusedOnce.Swap(true):
						return m
					case s.Seat == 1:
						time.Sleep(delay)
					}
					return &wire.Refusal{ID: statement.ID, Reason: wire.Overloaded}
				})})
				if _, refusal := r.ask("a.ark"); refusal != nil {
					t.Fatalf("%+v", refusal)
				}
			})
		})
	}
}

func TestAMobCannotSpendAllThatTheOperatorsAllowAMirror(t *testing.T) {
	simulate(t, func(t *testing.T) {
		limits := admit.Default()
		limits.Lookups = 2000
		r := start(t, inproc.Options{Limits: &limits})
		var refusals atomic.Int64
		for host := range byte(8) {
			r.flood(host, &refusals, func() wire.Message { return &wire.Ask{ID: 1, Ask: cert.Ask{Names: make([]record.NameHash, 20)}} })
		}
		await(&refusals, 1500) // what was asked before the mirror knew its budget is over by then
		for i := range 30 {
			if _, refusal := r.ask("a.ark"); refusal != nil {
				t.Fatalf("lookup %d: %+v", i, refusal)
			}
		}
	})
}

func TestSourcesBehindOneMirrorTakeTurnsAtAdmission(t *testing.T) {
	simulate(t, func(t *testing.T) {
		limits, rules := admit.Default(), roster.DefaultRules()
		rules.ClaimBytes = 50 * seal.SignatureCost // fifty claims a second
		r := start(t, inproc.Options{Certified: true, Limits: &limits, Rules: &rules})
		key, names := record.GenerateKey(), new(atomic.Int64)
		sealer := seal.NewSealer(r.verifier.ID(), r.verifier.Roster())
		claims := func(count int) *wire.Submit {
			m := new(wire.Submit)
			for range count {
				content := record.Content{Name: fmt.Sprintf("n%d.ark", names.Add(1)), Version: 1, Owner: record.Sole(key.Public())}
				m.Envelopes = append(m.Envelopes, sealer.Seal(must(content.Sign(r.verifier.ID(), nil, key))))
			}
			return m
		}
		var refusals atomic.Int64
		r.flood(1, &refusals, func() wire.Message { return claims(10) })
		await(&refusals, 1000)
		saved := 0
		for range 20 {
			m := claims(1)
			r.Send(m)
			for decided := false; !decided; {
				switch reply := must(r.Recv()).(type) {
				case *wire.Outcome:
					saved, decided = saved+1, true
				case *wire.Refusal:
					decided = reply.Record == seal.Envelope(m.Envelopes[0]).Digest()
				}
			}
		}
		if saved < 15 { // in one queue with the flood, it would be one in ten
			t.Errorf("%d of 20 claims were saved", saved)
		}
	})
}
