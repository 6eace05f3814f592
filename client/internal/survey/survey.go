// Package survey asks the operators about themselves: their state, the evidence that they hold and the mirrors that they have certified.
package survey

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A Surveyor puts questions to every operator.
type Surveyor struct{ *conn.Pool }

// Status is documented in package client.
type Status struct {
	Shard, Seat int
	Operator    roster.Operator
	Err         error
	RoundTrip   time.Duration

	State                              string
	Roster                             uint64
	Checkpoint                         *cert.CertifiedCheckpoint
	Epoch                              uint64
	View                               uint64
	Leader                             int
	Height                             uint64
	Waiting                            int
	Present                            roster.Set
	Convicted                          roster.Set
	PagesHave, PagesWant, BytesFetched uint64

	Version  string
	Revision int
	Links    []time.Duration
	Lanes    []int
	Unproven bool
	Awaits   string
	Outgoing *Outgoing
}

// Status asks every operator of every shard, and returns their accounts by shard, then seat.
func (sv *Surveyor) Status(ctx context.Context) []Status {
	accounts, _ := conn.UnderOneRoster(ctx, sv.Pool, func(ctx context.Context) ([]Status, error) {
		accounts := make([]Status, len(sv.Shards)*int(sv.Verifier.Size()))
		for range 2 {
			if enough := sv.gather(ctx, accounts); enough {
				return accounts, nil
			}
		}
		return accounts, fault.ErrUnavailable
	})
	for shard := range slices.Chunk(accounts, int(sv.Verifier.Size())) {
		markCutOff(shard, sv.Verifier.Size())
	}
	sv.addOutgoing(ctx, accounts)
	return accounts
}

// markCutOff corrects the state of each operator that hears from no quorum of its shard, although a quorum is live.
// Such an operator's votes count for nothing. It still calls itself live, because it cannot tell being cut off from an
// outage of the others.
func markCutOff(shard []Status, size roster.Size) {
	var live []*Status
	for i := range shard {
		if shard[i].State == wire.Live.String() && shard[i].Present.Has(shard[i].Seat) {
			live = append(live, &shard[i])
		}
	}
	for _, account := range live {
		if len(live) >= size.Quorum() && account.Present.Len() < size.Quorum() {
			account.State = "cut off"
		}
	}
}

// gather asks for the accounts that are still empty, or for which time ran out. It reports whether every shard has a quorum of them.
func (sv *Surveyor) gather(ctx context.Context, accounts []Status) (enough bool) {
	operators := sv.Verifier.Roster().Operators
	var calls sync.WaitGroup
	for i, s := range sv.AllOperators() {
		if a := &accounts[i]; a.State == "" && (a.Err == nil || errors.Is(a.Err, context.DeadlineExceeded)) {
			calls.Go(func() {
				*a = StatusOf(ctx, s.Itself())
				a.Shard, a.Seat, a.Operator = s.Shard.Number, s.Seat, operators[s.Seat]
			})
		}
	}
	calls.Wait()
	replies := make([]int, len(sv.Shards))
	for _, a := range accounts {
		if a.Err == nil {
			replies[a.Shard]++
		}
	}
	return slices.Min(replies) >= sv.Verifier.Size().Quorum()
}

// StatusOf asks one server for its account. It leaves out Shard, Seat and Operator.
func StatusOf(ctx context.Context, s *conn.Server) Status {
	m, err := conn.Call[*wire.Status](ctx, s, func(id uint64) wire.Message { return &wire.GetStatus{ID: id} })
	if err == nil && m.Roster > s.Shard.Verifier.Roster().Version() {
		err = s.FetchRosters(ctx)
	}
	if err == nil && m.Checkpoint != nil {
		err = s.Verify(ctx, func() error { return s.Shard.Verifier.Checkpoint(m.Checkpoint, s.Shard.Number) })
	}
	if errors.Is(err, cert.ErrRetired) { // After a change of key an honest operator has no other, until the newcomer has signed.
		m.Checkpoint, err = nil, nil
	}
	if err != nil {
		return Status{Err: err}
	}
	roundTrip, _ := s.Distance()
	var links []time.Duration
	for _, microseconds := range m.Links {
		links = append(links, time.Duration(microseconds)*time.Microsecond)
	}
	return Status{
		Version: m.Release, Revision: m.Revision, Links: links, Lanes: m.Lanes, Unproven: m.Unproven, Awaits: m.Awaits.String(),
		RoundTrip: roundTrip, State: m.State.String(), Roster: m.Roster, Checkpoint: m.Checkpoint,
		Epoch: m.Epoch, View: m.View, Leader: m.Leader, Height: m.Height, Waiting: m.Waiting, Present: m.Present, Convicted: m.Convicted,
		PagesHave: m.PagesHave, PagesWant: m.PagesWant, BytesFetched: m.BytesFetched,
	}
}

// Evidence gathers what the operators hold against each other, and returns each case that verifies, once, by seat.
func (sv *Surveyor) Evidence(ctx context.Context) ([]*cert.Evidence, error) {
	return conn.UnderOneRoster(ctx, sv.Pool, sv.evidence)
}

func (sv *Surveyor) evidence(ctx context.Context) ([]*cert.Evidence, error) {
	servers := sv.AllOperators()
	enough := len(servers) - sv.Verifier.Size().Liars()
	type holding struct {
		shard int
		cases []*cert.Evidence
	}
	holdings, err := conn.Poll(ctx, servers, enough, limits.StragglerGrace, func(ctx context.Context, s *conn.Server) (holding, error) {
		m, by, err := conn.CallSeat[*wire.Evidence](ctx, s, func(id uint64) wire.Message { return &wire.GetEvidence{ID: id} })
		if err != nil {
			return holding{}, err
		}
		return holding{s.Shard.Number, slices.DeleteFunc(m.Cases, func(e *cert.Evidence) bool {
			return by.Verify(ctx, func() error { return sv.Verifier.Evidence(e) }) != nil
		})}, nil
	})
	var cases []*cert.Evidence
	replies := make([]int, len(sv.Shards))
	for _, h := range holdings {
		cases = append(cases, h.cases...)
		replies[h.shard]++
	}
	if len(cases) == 0 && slices.Min(replies) < sv.Verifier.Size().OneHonest() {
		return nil, fault.Unavailable(err)
	}
	seen := map[string]bool{}
	cases = slices.DeleteFunc(cases, func(e *cert.Evidence) bool {
		what := fmt.Sprint(e.A.Header.Shard, e.A.Header.Roster, e.A.Header.Epoch, e)
		repeated := seen[what]
		seen[what] = true
		return repeated
	})
	slices.SortStableFunc(cases, func(a, b *cert.Evidence) int { return a.Seat() - b.Seat() })
	return cases, nil
}
