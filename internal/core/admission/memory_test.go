package admission

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

func TestASeatKeepsAClientsEnvelopeOnlyUntilItsClaimIsSettledAndAnswered(t *testing.T) {
	r := newRig(t)
	claim := r.Claim("example")
	e := r.sealer.Seal(claim)
	r.lanes.Receive(5, &wire.Bundle{Seat: 5, Envelopes: []seal.Envelope{e}})
	b := r.lanes.Arrived[0]
	r.bundled()
	r.submit(new(client), e)
	r.submit(new(client), e)
	it := r.controller.find(e.Identity())
	r.controller.Verdict(executor.Verdict{Item: e.Identity(), Via: lanes.Item{Bundle: b}, Slot: claim.Slot()})
	if r.controller.close(it.tickets[0]); it.envelope == nil {
		t.Fatal("the envelope has gone while a client waits")
	}
	if r.controller.close(it.tickets[0]); it.envelope != nil {
		t.Fatal("the envelope is kept")
	}
	if r.Pass(r.Patience); r.bundled() != 0 || r.controller.items.Get(e.Identity()) != nil {
		t.Fatal("the item is kept, although its bundle says all that is known of it")
	}

	r.submit(new(client), e)
	it = r.controller.find(e.Identity())
	if r.Pass(r.Patience); len(it.tickets) != 1 || it.tickets[0].request == nil || r.bundled() != 0 {
		t.Error("a client who comes later does not wait for the same outcome")
	}
}
