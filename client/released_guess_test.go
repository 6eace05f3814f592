package client_test

import (
	"errors"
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

// Every seat keeps the envelope to itself, and the first answers it with an old certificate.
func TestARightGuessAtAReleasedNameLooksLikeAWrongOne(t *testing.T) {
	simulate(t, func(t *testing.T) {
		type seen struct{ envelopes, lookupsOfGuess, otherLookups int32 }
		var guess atomic.Pointer[wire.Outcome]
		var envelopes, lookupsOfGuess, otherLookups atomic.Int32
		spy := func(conn transport.Conn, m wire.Message) wire.Message {
			g := guess.Load()
			switch m := m.(type) {
			case *wire.Submit:
				if g == nil {
					break
				} else if envelopes.Add(1) == 1 {
					conn.Send(g)
				}
				return nil
			case *wire.Ask:
				if g != nil && m.Names[0] == g.Slot.Name {
					lookupsOfGuess.Store(1)
				} else if g != nil && !seeksProof(m) {
					otherLookups.Store(1)
				}
			}
			return m
		}
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap { return tap{in: spy} })})
		claims, releases := map[string]*cert.Certified{}, map[string]*cert.Certified{}
		for _, name := range []string{"wanted.ark", "other.ark"} {
			claims[name] = must(c.Claim(ctx, name, sole(alice), nil, alice)).Certified
			releases[name] = must(c.Release(ctx, claims[name].Record, alice)).Certified
		}
		time.Sleep(time.Minute)
		observe := func(old *cert.Certified) seen {
			envelopes.Store(0)
			lookupsOfGuess.Store(0)
			otherLookups.Store(0)
			guess.Store(&wire.Outcome{Slot: record.Slot{Name: old.Record.Slot().Name, Version: 1}, Certified: old})
			victim := cluster.Client()
			defer victim.Close()
			if _, err := victim.Claim(within(t, 4*time.Second), "wanted.ark", sole(bob), nil, bob); !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Fatal(err)
			}
			return seen{envelopes.Load(), lookupsOfGuess.Load(), otherLookups.Load()}
		}
		for kind, old := range map[string]map[string]*cert.Certified{"claim": claims, "release": releases} {
			if right, wrong := observe(old["wanted.ark"]), observe(old["other.ark"]); right != wrong {
				t.Errorf("after the right %s the seats see %+v, and after a wrong one %+v", kind, right, wrong)
			}
		}
	})
}

func TestALoserWhoIsSentNoProofStillLearnsOfItsLossAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster := outcomesThrough(t, func(_ transport.Conn, m *wire.Outcome) wire.Message {
			return &wire.Outcome{Slot: m.Slot, Certified: m.Certified}
		})
		must(cluster.Client().Claim(t.Context(), "a.ark", sole(alice), nil, alice))
		began := time.Now()
		if _, err := cluster.Client().Claim(t.Context(), "a.ark", sole(bob), nil, bob); !errors.Is(err, client.ErrLost) || time.Since(began) > time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
