package mirror_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Operators may have endorsed an update that only the log can decide, as when its owner has signed a rival. Here the certificates of
// one owner's updates are simply kept from the mirror. That owner asks for all of its names while the leader decides nothing.
func TestOneOwnersUndecidedUpdatesDoNotKeepAnotherNameFromBeingRead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var stalled, withheld atomic.Bool
		r := start(t, inproc.Options{Wrap: filtered(func(_ *inproc.Cluster, _ inproc.Server, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Proposal:
				if stalled.Load() {
					return nil
				}
			case *wire.Outcome:
				if withheld.Load() && strings.HasPrefix(m.Certified.Record.Name, "attacker") {
					return nil
				}
			}
			return m
		})})
		writer, key := r.cluster.Client(), record.GenerateKey()
		names := []string{"victim.ark"}
		for i := range 4*256 + 50 { // Each of the four seats has 256 places.
			names = append(names, fmt.Sprintf("attacker-%d.ark", i))
		}
		claims, hashes := make([]*record.Record, len(names)), make([]record.NameHash, len(names))
		var writes sync.WaitGroup
		for i, name := range names {
			hashes[i] = record.HashName(name)
			writes.Go(func() {
				claims[i] = must(writer.Claim(t.Context(), name, record.Sole(key.Public()), nil, key)).Certified.Record
			})
		}
		writes.Wait()
		time.Sleep(2 * time.Second)
		stalled.Store(true)
		for _, claim := range claims {
			writes.Go(func() { must(writer.Set(t.Context(), claim, []byte("new"), key)) })
		}
		writes.Wait()
		withheld.Store(true)

		dialer := transport.Dialer{Registry: r.cluster.Genesis.ID(), TCP: r.cluster.DialFrom(1)}
		attacker := must(dialer.Dial(t.Context(), r.cluster.Genesis.Mirrors[0], 0, record.PublicKey{}))
		defer attacker.Close()
		attacker.Send(&wire.Ask{ID: 1, Ask: cert.Ask{Names: hashes[1:]}})
		time.Sleep(200 * time.Millisecond)

		if answers, refusal := r.ask("victim.ark"); refusal != nil || answers[0].Items[0].Version() != 2 {
			t.Fatalf("after one ask of the attacker's: %+v, %+v", answers, refusal)
		}
	})
}

// Only the operator that is slowest with its statements has the certificate, and the log decides nothing.
func TestACertificateIsSoughtFromEveryOperatorInTheEnd(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const slowest = 3
		var stalled, withheld atomic.Bool
		r := start(t, inproc.Options{Wrap: filtered(func(_ *inproc.Cluster, s inproc.Server, m wire.Message) wire.Message {
			switch m.(type) {
			case *wire.Proposal:
				if stalled.Load() {
					return nil
				}
			case *wire.Statement:
				if s.Seat == slowest {
					time.Sleep(10 * time.Millisecond)
				}
			case *wire.Outcome:
				if withheld.Load() && s.Seat != slowest {
					return nil
				}
			}
			return m
		})})
		writer, key := r.cluster.Client(), record.GenerateKey()
		claim := must(writer.Claim(t.Context(), "a.ark", record.Sole(key.Public()), nil, key)).Certified.Record
		time.Sleep(2 * time.Second)
		stalled.Store(true)
		must(writer.Set(t.Context(), claim, []byte("new"), key))
		withheld.Store(true)
		if answers, refusal := r.ask("a.ark"); refusal != nil || answers[0].Items[0].Version() != 2 {
			t.Fatalf("%+v, %+v", answers, refusal)
		}
	})
}

// The log decides nothing, and the operators reply so late that the mirror has asked them all by then.
func TestAMirrorIsSentOneCopyOfALateCertificate(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var stalled atomic.Bool
		var asked, copies atomic.Int64
		r := start(t, inproc.Options{Wrap: filtered(func(_ *inproc.Cluster, s inproc.Server, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Proposal:
				if stalled.Load() {
					return nil
				}
			case *wire.Watch:
				asked.Add(1)
			case *wire.Decided:
				time.Sleep(700 * time.Millisecond)
			case *wire.Outcome:
				if m.Slot.Version == 2 && asked.Load() > 0 {
					copies.Add(1)
					time.Sleep(600 * time.Millisecond)
				}
			}
			return m
		})})
		writer, key := r.cluster.Client(), record.GenerateKey()
		claim := must(writer.Claim(t.Context(), "a.ark", record.Sole(key.Public()), nil, key)).Certified.Record
		time.Sleep(2 * time.Second)
		stalled.Store(true)
		must(writer.Set(t.Context(), claim, []byte("new"), key))
		time.Sleep(100 * time.Millisecond)
		asked.Store(0)
		if answers, refusal := r.ask("a.ark"); refusal != nil || answers[0].Items[0].Version() != 2 {
			t.Fatalf("%+v, %+v", answers, refusal)
		}
		time.Sleep(time.Second)
		if asked.Load() != int64(r.verifier.Size()) || copies.Load() != 1 {
			t.Fatalf("%d operators were asked, and %d sent the certificate", asked.Load(), copies.Load())
		}
	})
}
