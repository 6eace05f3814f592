package admission

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// Clients bring the same few claims in every manner, while peers bundle some, receipts come and go, and epochs end.
func TestEveryTicketWaitsInOnePlaceAndIsAnsweredOnce(t *testing.T) {
	pool := newRig(t)
	envelopes := make([]seal.Envelope, 30)
	for i := range envelopes {
		envelopes[i] = pool.envelope()
	}
	rapid.Check(t, func(draws *rapid.T) {
		r, clients, brought := newNarrowRig(t), make([]client, 4), 0
		r.Roster.Rules.ClaimBytes, r.Backlog = 25*seal.SignatureCost, time.Second/2
		some := rapid.SliceOfN(rapid.SampledFrom(envelopes), 1, 8)
		draws.Repeat(map[string]func(*rapid.T){
			"bring": func(draws *rapid.T) {
				manner := Manner{rapid.SampledFrom([]roster.Set{0, 2, 30}).Draw(draws, "holders"), rapid.Bool().Draw(draws, "patient"), rapid.Bool().Draw(draws, "overdue")}
				claims := seal.Hash(some.Draw(draws, "claims")...)
				r.controller.Submit(Waiter{&clients[rapid.IntRange(0, 3).Draw(draws, "client")], manner}, claims, nil, true)
				brought += len(claims)
			},
			"a peer bundles": func(draws *rapid.T) {
				r.lanes.Receive(5, &wire.Bundle{Epoch: r.Session.Epoch, Seat: 5, Number: uint64(r.Now), Envelopes: some.Draw(draws, "claims")[:1]})
			},
			"turn":       func(*rapid.T) { r.bundled() },
			"receipts":   func(*rapid.T) { r.carry() },
			"wait":       func(*rapid.T) { r.Pass(r.FetchAfter) },
			"next epoch": func(*rapid.T) { r.nextEpoch() },
			"":           r.mustAddUp,
		})
		r.Pass(r.RequestLife)
		r.bundled()
		r.mustAddUp(draws)
		for _, c := range clients {
			brought -= len(c.refusals)
		}
		if brought != 0 || r.controller.Waiting() != 0 {
			draws.Fatalf("%d claims have had no reply, and %d still wait", brought, r.controller.Waiting())
		}
	})
}

func (r *rig) mustAddUp(t *rapid.T) {
	queued, placed := 0, 0
	for open := range r.controller.tickets.all() {
		if open.line != nil {
			queued += open.cost
		} else {
			placed += open.cost
		}
		it := open.item
		if it.queued != (open.held || open.line != nil) || !it.listed && it.via.Bundle == nil {
			t.Fatalf("nothing will see to the write of %+v, which is %+v", *open, *it)
		}
	}
	q, places := &r.controller.queues[lanes.Claims], &r.controller.places[lanes.Claims]
	if q.cost != queued || places.used != placed || q.cost > r.controller.roomFor(lanes.Claims, true) {
		t.Fatalf("the queue counts %d of %d, and the places %d of %d", q.cost, queued, places.used, placed)
	}
}
