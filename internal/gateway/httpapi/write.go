package httpapi

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// maxForwards is how many claims are out at once on connections of their own. It is half of what an operator allows one address
// by default, so that the mirror keeps its other connections even if all its callers choose one seat.
const maxForwards = 256

var errUnsealed = problem{http.StatusUnprocessableEntity, "a claim must be sealed: post its envelope to /v1/claims"}

type outcomeView struct {
	Record        *recordView `json:"record"`
	Certified     []byte      `json:"certified"`
	Bundled       bool        `json:"bundled"`
	RosterChanges [][]byte    `json:"roster_changes"`
}

// A claimView does not say who has won, since the mirror cannot read the claim.
type claimView struct {
	outcomeView
	Seat int `json:"seat"`
}

type updateView struct {
	outcomeView
	Saved bool `json:"saved"`
}

func (a *api) viewOutcome(known uint64, certified *cert.Certified, bundled bool) outcomeView {
	return outcomeView{viewRecord(certified.Record), codec.Append(nil, certified), bundled, a.rosterChanges(known)}
}

// oldRoster is the problem with an envelope that must be sealed again. It carries the changes that the caller lacks.
type oldRoster struct{ changes [][]byte }

func (oldRoster) Error() string { return wire.OldRoster.Err().Error() }

func (e oldRoster) Unwrap() error { return problem{http.StatusPreconditionFailed, e.Error()} }

// claim gives an envelope to one seat. Only the caller can tell whether the reply answers it, so the caller chooses the next.
func (a *api) claim(r *http.Request) (any, error) {
	known, err := rosterKnown(r)
	if err != nil {
		return nil, err
	}
	var body struct {
		Envelope seal.Envelope `json:"envelope"`
		Shard    uint          `json:"shard"`
		Seat     *uint         `json:"seat"`
	}
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	ctx, v := r.Context(), a.client.Verifier()
	if body.Shard >= uint(v.Shards()) || body.Seat != nil && *body.Seat >= uint(v.Size()) {
		return nil, badRequest("the shards are 0 to %d, and the seats 0 to %d", v.Shards()-1, v.Size()-1)
	}
	if err := body.Envelope.Check(v.Size()); err != nil {
		return nil, badRequest("%v", err)
	}

	shard := int(body.Shard)
	own, certified := a.ownSeat()
	seat := own
	if body.Seat != nil {
		seat = int(*body.Seat)
	} else if !certified {
		seat = a.client.NearestSeat(shard)
	}
	var reply client.Forwarded
	if certified && seat == own {
		reply, err = a.relay(ctx, shard, &wire.Submit{Envelopes: [][]byte{body.Envelope}})
	} else {
		reply, err = a.forward(ctx, shard, seat, body.Envelope)
	}
	switch {
	case errors.Is(err, wire.OldRoster.Err()):
		return nil, oldRoster{a.rosterChanges(known)}
	case err != nil:
		return nil, writeProblem(err)
	}
	return claimView{a.viewOutcome(known, reply.Certified, reply.Bundled), seat}, nil
}

// forward gives an envelope to a seat through the mirror's own client. The seats see all such writes as the mirror's, so it holds
// each caller to its own budget. It fines nobody for a refusal, which is the word of one seat that may be lying.
func (a *api) forward(ctx context.Context, shard, seat int, envelope seal.Envelope) (client.Forwarded, error) {
	paid := sourceOf(ctx).Claims.Take(1)
	if !paid {
		return client.Forwarded{}, errTooMany
	}
	return inTurn(ctx, a.forwards, func() (client.Forwarded, error) { return a.client.Forward(ctx, shard, seat, envelope) })
}

// update saves a record that is not a claim. A caller that asks several certified mirrors names each one's seat, so that they
// do not all turn to further seats as well.
func (a *api) update(r *http.Request) (any, error) {
	known, err := rosterKnown(r)
	if err != nil {
		return nil, err
	}
	var body struct {
		Record []byte `json:"record"`
		Seat   *int   `json:"seat"`
	}
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	rec, err := record.Parse(body.Record)
	switch {
	case errors.Is(err, record.ErrTooLarge):
		return nil, problem{http.StatusRequestEntityTooLarge, err.Error()}
	case err != nil:
		return nil, badRequest("%v", err)
	case rec.Version == 1:
		return nil, errUnsealed
	case body.Seat == nil:
		return a.save(r.Context(), known, rec)
	}
	if own, certified := a.ownSeat(); !certified || own != *body.Seat {
		return nil, errOtherSeat
	}
	reply, err := a.relay(r.Context(), rec.Slot().Name.Shard(len(a.seat.Shards)), &wire.Submit{Updates: [][]byte{rec.Bytes()}})
	if err != nil {
		return nil, writeProblem(err)
	}
	won := reply.Certified.Record
	if won.Slot() != rec.Slot() { // the name has moved on, and the client knows how to find the version that was asked about
		return a.save(r.Context(), known, rec)
	}
	saved := won.Prev == rec.Prev && won.Owner.Equal(rec.Owner) && string(won.Data) == string(rec.Data)
	return updateView{a.viewOutcome(known, reply.Certified, reply.Bundled), saved}, nil
}

// save sends an update through the mirror's own client, which turns to as many seats as it needs. See forward for the budget.
func (a *api) save(ctx context.Context, known uint64, rec *record.Record) (any, error) {
	source := sourceOf(ctx)
	paid := source.Updates.Take(1)
	if !paid {
		return nil, errTooMany
	}
	var outcome *client.Outcome
	err := a.vet(ctx, rec)
	if err == nil {
		outcome, err = a.client.Update(ctx, rec) // Submit would seal the claim of a released name, which this mirror has already read
	}
	if lost, ok := errors.AsType[*client.LostError](err); ok {
		return updateView{a.viewOutcome(known, lost.Certified, true), false}, nil
	}
	if err == nil {
		return updateView{a.viewOutcome(known, outcome.Certified, true), true}, nil
	}
	err = writeProblem(err)
	if p, ok := err.(problem); ok && p.status == http.StatusUnprocessableEntity {
		source.Forged()
	}
	return nil, err
}

// vet refuses an update that a seat might take for a forgery. A seat fines the address that a forgery comes from, and that would be
// this mirror's, which all of its callers share. A seat does not check a record whose version is taken, so that may pass.
func (a *api) vet(ctx context.Context, rec *record.Record) error {
	now, err := a.client.Lookup(ctx, rec.Name)
	if err != nil {
		return err
	}
	v, prev := a.client.Verifier(), now.Record
	if prev == nil && rec.Name == record.RosterName { // The first is in no ledger.
		prev = v.Genesis().Roster.Record
	}
	switch {
	case prev == nil || prev.Version+1 < rec.Version:
		return &client.RefusedError{Reason: client.ErrFutureVersion, RetryAfter: time.Second}
	case prev.Version >= rec.Version:
		return nil
	}
	if err := rec.Verify(v.ID(), prev); err != nil {
		return &client.RefusedError{Reason: err}
	}
	return nil
}

// writeProblem gives the error of a write its status. A refusal that may pass is left as it is, with its time to retry.
func writeProblem(err error) error {
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return problem{http.StatusGatewayTimeout, err.Error()}
	}
	if refusal, ok := errors.AsType[*client.RefusedError](err); ok && !refusal.Temporary() {
		return problem{http.StatusUnprocessableEntity, err.Error()}
	}
	return err
}
