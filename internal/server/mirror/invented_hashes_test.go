package mirror_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A reader needs no colliding names, since it may ask for any hash. It updates a name of its own, and asks for a thousand hashes with
// that name's prefix. Each draws an exception whose certificate never comes. Another name has just been updated too, and must
// still be read while the leader decides nothing.
func TestInventedHashesDoNotKeepAnUpdatedNameFromBeingRead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var stalled atomic.Bool
		r := start(t, inproc.Options{Wrap: filtered(func(_ *inproc.Cluster, _ inproc.Server, m wire.Message) wire.Message {
			if _, isBlock := m.(*wire.Proposal); isBlock && stalled.Load() {
				return nil
			}
			return m
		})})
		writer, key, claims := r.cluster.Client(), record.GenerateKey(), map[string]*record.Record{}
		for _, name := range []string{"attacker.ark", "before.ark", "victim.ark"} {
			claims[name] = must(writer.Claim(t.Context(), name, record.Sole(key.Public()), nil, key)).Certified.Record
		}
		time.Sleep(2 * time.Second)
		stalled.Store(true)
		for _, claim := range claims {
			must(writer.Set(t.Context(), claim, []byte("new"), key))
		}
		if answers, refusal := r.ask("before.ark"); refusal != nil || answers[0].Items[0].Version() != 2 {
			t.Fatalf("before the attack: %+v, %+v", answers, refusal)
		}

		attacker := must(transport.Dialer{Registry: r.cluster.Genesis.ID(), TCP: r.cluster.Dial}.Dial(t.Context(), r.cluster.Genesis.Mirrors[0], 0, record.PublicKey{}))
		defer attacker.Close()
		twins := make([]record.NameHash, 1100)
		for i := range twins {
			twins[i] = record.HashName("attacker.ark")
			twins[i][len(cert.Prefix{})]++
			twins[i][30], twins[i][31] = byte(i>>8), byte(i)
		}
		attacker.Send(&wire.Ask{ID: 1, Ask: cert.Ask{Names: twins}})
		time.Sleep(200 * time.Millisecond)

		if answers, refusal := r.ask("victim.ark"); refusal != nil || answers[0].Items[0].Version() != 2 {
			t.Fatalf("after one ask of the attacker's: %+v, %+v", answers, refusal)
		}
	})
}

// Names that the ledger lacks are all alike to a mirror, so only an operator can tell it a name that was just claimed from made-up hashes.
func TestInventedHashesDoNotKeepAClaimedNameFromBeingRead(t *testing.T) {
	t.Run("from a few addresses", func(t *testing.T) { readAClaimedNameBesideInventedHashes(t, 4, 1000) })
	t.Run("from a mob", func(t *testing.T) { readAClaimedNameBesideInventedHashes(t, 200, 50) })
}

func readAClaimedNameBesideInventedHashes(t *testing.T, addresses byte, hashesEach int) {
	simulate(t, func(t *testing.T) {
		r := start(t, inproc.Options{Limits: new(admit.Default()), Wrap: filtered(func(_ *inproc.Cluster, s inproc.Server, m wire.Message) wire.Message {
			if _, ok := m.(*wire.GetPages); ok && s.Mirror == 0 {
				return nil // its ledger stays at checkpoint 0
			}
			return m
		})})
		r.claim("attacker.ark")
		r.claim("victim.ark")
		for host := range addresses {
			dialer := transport.Dialer{Registry: r.cluster.Genesis.ID(), TCP: r.cluster.DialFrom(host)}
			attacker := must(dialer.Dial(t.Context(), r.cluster.Genesis.Mirrors[0], 0, record.PublicKey{}))
			defer attacker.Close()
			twins := make([]record.NameHash, hashesEach)
			for i := range twins {
				twins[i] = record.HashName("attacker.ark")
				twins[i][29], twins[i][30], twins[i][31] = twins[i][29]+1+host, byte(i>>8), byte(i)
			}
			attacker.Send(&wire.Ask{ID: 1, Ask: cert.Ask{Names: twins}})
		}
		time.Sleep(100 * time.Millisecond)

		began := time.Now()
		if answers, refusal := r.ask("victim.ark"); refusal != nil || answers[0].Items[0].Version() != 1 || time.Since(began) > 100*time.Millisecond {
			t.Fatalf("after %v: %+v, %+v", time.Since(began), answers, refusal)
		}
	})
}
