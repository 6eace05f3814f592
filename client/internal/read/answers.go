package read

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Refused takes a server's refusal of an ask.
//
// A mirror gives up on a name after some seconds if a write to it is still undecided. That refusal is ignored while the server answers
// other names: by then others have been asked too, and to ask them all again would multiply the load just when the registry is slow.
func (r *reads) Refused(s *conn.Server, m *wire.Refusal) {
	r.locked(func(then *async.Callbacks) {
		a, now := r.asks[m.ID], time.Now()
		if a == nil || a.to.Server != s {
			return
		}
		gaveUp := m.Reason == wire.NotReady && now.Sub(a.sent) > a.patience+raceEvery
		if !gaveUp || !a.to.standing.hasOvertaken(a.sent) {
			r.turnedAway(a, m, now, then)
		}
	})
}

// turnedAway handles a refused ask. It leaves that server alone for a while, and asks another. This does not count
// against the budget for hedges, since the first server did no work.
func (r *reads) turnedAway(a *ask, m *wire.Refusal, now time.Time, then *async.Callbacks) {
	if a.stage == refused {
		return
	}
	// A server that was slow to refuse still counts as owing the answer, so it is banned if another can give it.
	if a.stage = refused; now.Sub(a.sent) < a.to.roundTrip+slack {
		defer r.forget(a)
	}
	a.to.standing.refused(now.Add(min(fault.RetryTime(m), time.Second)), m.Reason == wire.Overloaded)
	if m.Reason == wire.Overloaded {
		r.shed(a, &fault.RefusedError{Reason: fault.ErrOverloaded, RetryAfter: fault.RetryTime(m)}, then)
	}
	r.backUp(a)
}

// Full handles a server's notice that it has no room for the connection until the given time.
func (r *reads) Full(s *conn.Server, until time.Time) {
	r.locked(func(*async.Callbacks) { r.standing(s).refused(until, true) })
}

// shed fails the lookups of an ask that more operators have refused as overloaded than can be lying. Mirrors do not
// count, since any number of them may lie, and could then keep one name from being read.
func (r *reads) shed(a *ask, err error, then *async.Callbacks) {
	if a.to.Seat == conn.NoSeat {
		return
	}
	for i, q := range a.queries {
		if q == nil || q.refusers.Has(a.to.Seat) {
			continue
		}
		q.refusers = q.refusers.With(a.to.Seat)
		if q.refusers.Len() >= r.Verifier.Size().OneHonest() {
			r.failAll(a.queries[i:i+1], err, then)
		}
	}
}

// shedLate fails a cohort's lookups early during an overload, which is when more operators than can lie have refused
// some lookup since the cohort began. Each operator is left alone after a refusal, so waiting until five had refused
// the very same name would take seconds. It fails the lookups that one operator has refused, and those that only
// overdue or banned servers have had, which the next server would refuse too.
//
// An operator behind relays does not count. It keeps little room for clients, which a mob can fill while its relays
// have plenty.
func (r *reads) shedLate(c *cohort, then *async.Callbacks) {
	var full roster.Set
	for _, s := range r.Operators {
		if r.standing(s).isFull(c.began) {
			full = full.With(s.Seat)
		}
	}
	if full.Len() < r.Verifier.Size().OneHonest() {
		return
	}
	for i, q := range c.queries {
		if q.refusers != 0 || !slices.ContainsFunc(q.asked, func(a *ask) bool { return a.to.standing.isReliable(c.began) }) {
			r.failAll(c.queries[i:i+1], fault.RefusedFull, then)
		}
	}
}

// Answered verifies an answer, outside the lock, and ends the lookups that it settles.
func (r *reads) Answered(s *conn.Server, m *wire.Answer) error {
	arrived, a := time.Now(), r.askOf(s, m.ID)
	if a == nil {
		return nil
	}
	under := r.Verifier.Roster()
	var vouchers []roster.Set
	var top *cert.Top
	answer, err := a.unpack(m)
	if err == nil {
		vouchers, top, err = r.verifyAnswer(a, answer)
	}
	switch {
	case err == nil:
		if delivered := r.deliver(a, answer, top, vouchers, under, arrived); !delivered {
			return r.Answered(s, m)
		}
	case errors.Is(err, cert.ErrUnknownRoster): // Package conn parks the answer until the roster has been fetched.
	case errors.Is(err, cert.ErrRetired) || answer != nil && len(answer.Statements) > 0 && answer.Statements[0].Roster < r.Verifier.Roster().Version():
		// An honest answer can be overtaken by a change to the roster.
		r.locked(func(then *async.Callbacks) { r.turnedAway(a, &wire.Refusal{Reason: wire.NotReady}, arrived, then) })
	default:
		r.locked(func(*async.Callbacks) {
			r.standing(s).strike(arrived, forgersBan)
			r.abandon(s)
		})
	}
	return err
}

// verifyAnswer checks an answer. It returns which seats vouch for each item, and the cache of the tree's top with the
// items' paths added.
func (r *reads) verifyAnswer(a *ask, answer *cert.Answer) ([]roster.Set, *cert.Top, error) {
	ask := &a.Ask.Ask
	reading, err := r.Verifier.Answer(ask, answer)
	if err != nil {
		return nil, nil, err
	}
	top := r.topFor(a, answer.Checkpoint)
	reading = reading.With(top)
	// A Result keeps its whole answer in memory, so an answer must not be padded with repeated items.
	if len(answer.Items) == 0 || len(answer.Items) > len(ask.Names) {
		return nil, nil, fmt.Errorf("%w: %d items for %d names", cert.ErrInvalid, len(answer.Items), len(ask.Names))
	}
	vouchers := make([]roster.Set, len(answer.Items))
	for i := range answer.Items {
		if item := &answer.Items[i]; item.Position < len(ask.Names) && crowd.IsHorizon(cert.PrefixOf(ask.Names[item.Position])) {
			vouchers[i], err = crowd.Fresh(reading, answer, item, r.Verifier.Size())
		} else {
			vouchers[i], err = reading.Fresh(item)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return vouchers, top, nil
}

// deliver ends the lookups that a verified answer settles, and notes how long the server took. It does nothing, and reports false,
// if the roster under which the answer was verified is no longer the newest.
func (r *reads) deliver(a *ask, m *cert.Answer, top *cert.Top, vouchers []roster.Set, under *roster.Roster, arrived time.Time) bool {
	results, ended := make([]Result, 0, len(m.Items)*5/4), make([]*lookup, 0, len(m.Items)*5/4)
	r.mu.Lock()
	if under != r.Verifier.Roster() {
		r.mu.Unlock()
		return false
	}
	r.lastAnswer = arrived
	if r.trial != nil && arrived.Sub(a.sent) < r.trial.limit {
		r.upheldUntil = arrived.Add(2 * raceEvery)
		r.loop.Wake()
	}
	a.to.standing.hold(m.Checkpoint, top)
	if a.ownNonce {
		r.KeepProof(&conn.Proof{Roster: under, Since: a.sent, Checkpoint: a.to.standing.checkpoint})
	}
	for i := range m.Items {
		item := &m.Items[i]
		q := a.queries[item.Position]
		if q == nil || item.Version() < q.first.atLeast { // A replay leaves the name open, so that other servers are asked for it.
			continue
		}
		a.queries[item.Position] = nil
		a.open--
		if q.answeredBy == nil {
			q.answeredAt, q.answeredBy = arrived, a
		}
		for l := q.first; l != nil; l = l.next {
			if !l.ended {
				l.ended, ended = true, append(ended, l)
				results = append(results, Result{Name: l.name, Record: item.Record, Fresh: true, Vouchers: vouchers[i], ask: &a.Ask.Ask, answer: m, item: item})
			}
		}
	}
	r.pending -= len(ended)
	if a.stage == awaited && 2*a.open < len(a.queries) {
		a.stage = answered
		a.to.standing.answered(a.sent, arrived, a.isRace())
	}
	if a.open == 0 {
		delete(r.asks, a.ID)
	}
	r.mu.Unlock()
	for i, l := range ended {
		l.done(&results[i], nil)
	}
	return true
}
