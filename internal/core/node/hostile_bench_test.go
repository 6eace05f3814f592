package node

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A flaw is how a kind of claim differs from a good one of a claimant whom the operator knows.
type flaw struct{ newPoint, forged, spoilt, copied bool }

// BenchmarkKindsOfClaim uses up the default shared rate with one kind at a time. The operator has one core meanwhile, so its two times add up to
// all that it spends, but for sockets and the garbage collector.
func BenchmarkKindsOfClaim(b *testing.B) {
	const count, rate, originals = 56_000, 28_000, 1000
	for _, kind := range []struct {
		name string
		flaw
	}{
		{"honest", flaw{}}, {"new-point", flaw{newPoint: true}}, {"forged", flaw{forged: true}},
		{"forged-new-point", flaw{forged: true, newPoint: true}}, {"spoilt", flaw{spoilt: true}}, {"copy", flaw{copied: true}},
	} {
		b.Run(kind.name, func(b *testing.B) {
			for b.Loop() {
				c := newEchoChamber(b, roster.Opening{})
				c.flaw = kind.flaw
				envelopes, _ := c.claims(count, func(i int) string { return fmt.Sprint("name", i) })
				if kind.copied {
					envelopes = slices.Repeat(envelopes[:originals], count/originals)
				}
				c.measure(count, func() {
					defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
					c.finish(c.offer(rate, envelopes, nil))
				})
			}
		})
	}
}

// seal signs and seals a claim, with the chamber's flaw.
func (c *echoChamber) seal(sealer *seal.Sealer, claim record.Content) (seal.Envelope, *record.Record) {
	registry := c.rig.Verifier.ID()
	if c.flaw.newPoint {
		sealer = seal.NewSealer(registry, c.rig.Roster)
	}
	if c.flaw.forged {
		registry[0]++
	}
	r := must(claim.Sign(registry, nil, c.rig.Owner))
	e := sealer.Seal(r)
	if digest := r.Digest(); c.flaw.spoilt { // With another point, it takes a key exchange to find each share bad.
		const pointAt = 8
		copy(e[pointAt:], digest[:])
	}
	return e, r
}

type refused struct{ count int }

func (r *refused) Source() admission.Source { return r }
func (r *refused) Send(wire.Message)        { r.count++ }

// BenchmarkRefusals brings an admission controller whose room is full one claim at a time.
func BenchmarkRefusals(b *testing.B) {
	const count, filling = 60_000, 10_000
	for b.Loop() {
		c, client := newEchoChamber(b, roster.Opening{}), new(refused)
		envelopes, _ := c.claims(filling+count, func(i int) string { return fmt.Sprint("name", i) })
		hashed := seal.Hash(envelopes...)
		c.node.SubmitHashed(client, hashed[:filling], nil)
		client.count = 0
		c.measure(count, func() {
			for one := range slices.Chunk(hashed[filling:], 1) {
				c.aside(func() { one = seal.Hash(one[0].Envelope); c.node.Spoilt(one) })
				c.turn(func() { c.node.SubmitHashed(client, one, nil) })
			}
		})
		if client.count != count {
			b.Fatalf("%d of %d claims were refused", client.count, count)
		}
	}
}
