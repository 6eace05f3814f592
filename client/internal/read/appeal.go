package read

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/roster"
)

// A read goes first to whichever servers seem best. Those may all be bad: there can be any number of mirrors, the nearest win every
// race, and each can waste a little time in its own way. So there is one rule that does not depend on what any server has said or done:
//
//	A read that has used half of its time goes to the panel: more operators than can lie, dialled by name and asked at once.
//
// One of them is honest. Lookups keep the rule in reads.bypass, and histories in fetch.run. Status and LookupStale ask every operator
// from the start.

// lateAt returns when a read has used half of its time.
func lateAt(began, deadline time.Time) time.Time { return began.Add(deadline.Sub(began) / 2) }

// overdueAt returns when a lookup that isOverdue goes to the panel: after a quarter of its time, and not half. Its name
// may be censored, and liars who stand between the reader and the honest operators can hold up the panel's answers too.
func overdueAt(began, deadline time.Time) time.Time { return began.Add(deadline.Sub(began) / 4) }

// isOverdue reports whether a server has had q for much longer than it usually takes, while other lookups have been answered.
func (r *reads) isOverdue(q *query, now time.Time) bool {
	return slices.ContainsFunc(q.asked, func(a *ask) bool { return now.Sub(a.sent) > a.to.patience() && r.lastAnswer.After(a.sent) })
}

// panel returns the ways to so many seats that one is honest, given some that are known to lie. It leads to each seat's operator, since a
// relay may be cut off. Until the operator is connected it leads to a relay too, since the operator's port may be closed to clients.
//
// Any seats will do, so those that are connected come first. One that cannot be reached is tried again, but is not counted.
func (r *reads) panel(liars roster.Set, now time.Time) (ways []*conn.Server) {
	seats := slices.Clone(r.Operators)
	slices.SortFunc(seats, func(a, b *conn.Server) int {
		return cmp.Or(
			conn.FalseFirst(!a.Itself().IsConnected(), !b.Itself().IsConnected()), conn.FalseFirst(!a.IsConnected(), !b.IsConnected()),
			cmp.Compare(a.Handicap, b.Handicap), // which is random, and spreads a crowd
		)
	})
	withinReach := func(s *conn.Server) bool {
		link, err := s.State()
		return link != nil || err == nil || r.standing(s).isFull(now)
	}
	wanted := r.Verifier.Size().OneHonest() - liars.Len()
	for _, s := range seats {
		if wanted <= 0 || liars.Has(s.Seat) {
			continue
		}
		operator := s.Itself()
		ways = append(ways, operator)
		if operator != s && !operator.IsConnected() {
			ways = append(ways, s)
		}
		if withinReach(operator) || withinReach(s) {
			wanted--
		}
	}
	return ways
}

// A trial finds out whether lookups are late because the whole registry is slow. If so, a crowd that put every late
// lookup to five operators would make matters worse.
//
// It succeeds if any server answers any ask within its limit, since every answer takes a quorum of operators. To make
// sure that there is such an ask, it asks the panel for a hash that no name has, which no write can hold up.
type trial struct {
	query
	// limit is the time allowed for the trial: a quarter of the late lookup's time. Half of that time is gone, and both
	// the trial and the lookup must fit into the rest.
	limit time.Duration
	// sample is the late lookup's query, if its caller still waits. It goes to the panel whatever comes of the trial.
	sample *query
}

// bypass sends late lookups to the panel of five operators. It holds a trial once a second while any lookup is late.
// While trials succeed it sends them all, and otherwise only one a second.
func (r *reads) bypass(now time.Time) {
	if now.Sub(r.bypassed) >= raceEvery {
		r.beginTrial(now)
	}
	if r.trial == nil {
		return
	}
	var late []*query
	if now.Before(r.upheldUntil) {
		for q := range r.late(now) {
			late = append(late, q)
		}
	} else if q := r.trial.sample; q != nil && q.waiting() {
		late = append(late, q)
	}
	for _, c := range r.candidates(r.panel(0, now), now) {
		if !r.trial.wentTo(c.Server) {
			r.send(c, []*query{&r.trial.query}, now, tried)
		}
		r.appeal(c, late, now)
	}
}

// beginTrial dials the panel and begins a trial, if a lookup is late.
func (r *reads) beginTrial(now time.Time) {
	if r.trial != nil && len(r.trial.asked) < r.Verifier.Size().OneHonest() { // The seats may have moved.
		r.Spawn(func() { r.AskMirrors(r.Ctx) })
	}
	r.trial = nil
	for q, given := range r.late(now) {
		r.trial = &trial{limit: given / 4, sample: q}
		break
	}
	if r.trial == nil && r.neglected(now) {
		r.trial = &trial{limit: firstPatience}
	}
	if r.trial == nil {
		return
	}
	r.bypassed, r.trial.first = now, &lookup{hash: r.nobodysName(), ended: true}
	panel := r.panel(0, now)
	r.Connector.Summon(panel)
	for _, s := range panel {
		if !slices.Contains(r.sources, s) {
			r.sources = append(r.sources, s)
		}
	}
}

// late yields each query that has a late lookup, oldest first, with the whole of that lookup's time.
func (r *reads) late(now time.Time) iter.Seq2[*query, time.Duration] {
	return func(yield func(*query, time.Duration) bool) {
		for _, c := range r.cohorts {
			if now.Before(overdueAt(c.began, c.deadline)) {
				continue
			}
			for _, q := range c.queries {
				l, isLateAt := q.first, lateAt
				if r.isOverdue(q, now) {
					isLateAt = overdueAt
				}
				for l != nil && (l.ended || now.Before(isLateAt(c.began, l.deadline))) {
					l = l.next
				}
				if l != nil && !yield(q, l.deadline.Sub(c.began)) {
					return
				}
			}
		}
	}
}

// neglected reports whether a name that was asked for a second ago has been answered by nobody, and its callers have given up. A reader
// that cancels its lookups early, and gives them no deadline, would otherwise never have a late one.
func (r *reads) neglected(now time.Time) bool {
	givenUp := func(q *query) bool { return q != nil && q.answeredBy == nil && !q.waiting() }
	for _, a := range r.asks {
		if a.purpose != tried && now.Sub(a.sent) > raceEvery && slices.ContainsFunc(a.queries, givenUp) {
			return true
		}
	}
	return false
}

// appeal asks one operator of the panel for the late queries, unless it still owes their answers or has only just been
// asked. If it answers, the servers that had those queries before are banned, so that the next lookups do not go to
// them first.
func (r *reads) appeal(c candidate, late []*query, now time.Time) {
	justAsked := func(a *ask) bool { return a.to.Server == c.Server && now.Sub(a.sent) < raceEvery }
	var shared []*query
	for _, q := range late {
		for _, a := range q.asked {
			a.appealed = true
		}
		switch {
		case r.owes(c.Server, q) || slices.ContainsFunc(q.asked, justAsked):
		case q.first.nonce != nil:
			r.send(c, []*query{q}, now, plain)
		default:
			shared = append(shared, q)
		}
	}
	for some := range slices.Chunk(shared, maxAsk) {
		r.send(c, some, now, plain)
	}
}
