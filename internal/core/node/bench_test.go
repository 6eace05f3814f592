package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/headroom"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// Each of these takes about half a minute, and is for -benchtime 1x. In a profile, look under echoChamber.turn and echoChamber.aside.

// BenchmarkClaims offers 80,000 a second, of which three in eight are in races of 30.
func BenchmarkClaims(b *testing.B) {
	const count, rate = 320_000, 80_000
	for b.Loop() {
		c := newEchoChamber(b, roster.Opening{})
		envelopes, _ := c.claims(count, func(i int) string {
			if i%8 < 3 {
				return fmt.Sprint("race", i/80)
			}
			return fmt.Sprint("name", i)
		})
		c.measure(count, func() { c.finish(c.offer(rate, envelopes, nil)) })
	}
}

// BenchmarkUpdates offers 20,000 a second.
func BenchmarkUpdates(b *testing.B) {
	const count, rate = 100_000, 20_000
	for b.Loop() {
		c := newEchoChamber(b, roster.Opening{})
		envelopes, records := c.claims(count, func(i int) string { return fmt.Sprint("name", i) })
		c.finish(c.offer(4*rate, envelopes, nil))
		parallel.For(count, true, func(i int) { records[i] = c.rig.Update(records[i], make([]int, 60)) })
		c.measure(count, func() { c.finish(c.offer(rate, nil, records)) })
	}
}

// BenchmarkTheEndOfAWindow opens 200,000 envelopes at once, 300 for each name.
func BenchmarkTheEndOfAWindow(b *testing.B) {
	const count, rate = 200_000, 80_000
	for b.Loop() {
		c := newEchoChamber(b, roster.Opening{DrawUntil: 2e9, DrawCheckpoints: 8, ClaimsPerDay: count, ClaimsBurst: count})
		envelopes, _ := c.claims(count, func(i int) string { return fmt.Sprint("race", i%(count/300)) })
		clients := c.offer(rate, envelopes, nil)
		c.runUntil(func() bool { return c.node.world.Counters.Due > 0 })
		c.measure(count, func() {
			c.runUntil(clients.answered)
			b.ReportMetric((c.loop+c.beside).Seconds()*1e3, "answered-ms")
			c.finish(clients)
		})
	}
}

func (c *echoChamber) measure(writes int, run func()) {
	headroom.Tune()
	headroom.Reserve(1 << 30) // as deploy/operator.toml has it
	c.loop, c.longest, c.beside = 0, 0, 0
	run()
	c.b.ReportMetric(0, "ns/op")
	c.b.ReportMetric(c.loop.Seconds()*1e6/float64(writes), "loop-µs/write")
	c.b.ReportMetric(c.beside.Seconds()*1e6/float64(writes), "beside-µs/write")
	c.b.ReportMetric(c.longest.Seconds()*1e3, "longest-turn-ms")
}

// claims seals so many, and lets the peers know their shares.
func (c *echoChamber) claims(count int, label func(int) string) ([]seal.Envelope, []*record.Record) {
	r := c.rig
	sealer := seal.NewSealer(r.Verifier.ID(), r.Roster)
	var openers []*seal.Opener
	for seat := range r.Size.OneHonest() {
		openers = append(openers, seal.NewOpener(r.Verifier.ID(), r.Roster, 0, seat, r.Keys[seat]))
	}
	envelopes, records, shares := make([]seal.Envelope, count), make([]*record.Record, count), make([][]seal.Share, count)
	parallel.For(count, true, func(i int) {
		claim := record.Content{Name: label(i) + record.Suffix, Version: 1, Owner: record.Sole(r.Owner.Public()), Data: fmt.Appendf(nil, "%120d", i)}
		envelopes[i], records[i] = c.seal(sealer, claim)
		for _, opener := range openers {
			share, _ := opener.Share(envelopes[i])
			shares[i] = append(shares[i], share)
		}
	})
	for _, all := range shares {
		c.shares[all[0]] = all
	}
	return envelopes, records
}

// A crowd is the clients of the operator's own admission controller.
type crowd struct {
	c       *echoChamber
	waiting int
}

type claimant struct{ *crowd }

func (w *claimant) Source() admission.Source { return w }

func (w *claimant) Send(m wire.Message) {
	if _, certified := m.(*wire.Outcome); !certified && w.c.flaw == (flaw{}) {
		w.c.b.Fatalf("a write has drawn %+v", m)
	}
	w.c.after(0, func() { w.c.aside(func() { w.c.encode(m) }) }) // as an operator's outbox does
	w.waiting--
}

func (w *crowd) answered() bool { return w.waiting == 0 }

// offer shares envelopes or updates out among the seats, at so many a second.
func (c *echoChamber) offer(rate int, envelopes []seal.Envelope, updates []*record.Record) *crowd {
	clients, count := &crowd{c: c}, len(envelopes)+len(updates)
	each := int(time.Duration(rate)*c.rig.BundleEvery/time.Second)/coretest.Seats + 1
	for first := 0; first < count; first += each {
		m := &wire.Bundle{Seat: first / each % coretest.Seats, Priced: c.rig.Roster.Rules.Rationed()}
		if last := min(first+each, count); updates == nil {
			m.Envelopes = slices.Clone(envelopes[first:last])
		} else {
			m.Updates = slices.Clone(updates[first:last])
		}
		if m.Seat == 0 {
			clients.waiting += m.Len()
		}
		c.after(time.Duration(first)*time.Second/time.Duration(rate), func() {
			if m.Seat != 0 {
				c.deliver(m.Seat, m.CopyFor(0))
				return
			}
			var hashed []*seal.Hashed
			c.aside(func() { hashed = seal.Hash(m.Envelopes...) })
			c.turn(func() { c.node.SubmitHashed(&claimant{clients}, hashed, m.Updates) })
		})
	}
	return clients
}

// finish runs until the clients have their outcomes, and the operator has had the time to forget their bundles.
func (c *echoChamber) finish(clients *crowd) {
	c.runUntil(clients.answered)
	last := c.node.snapshot.Checkpoint.Number + uint64(c.rig.Kept) + 2
	c.runUntil(func() bool { return c.node.snapshot.Checkpoint.Number >= last })
}
