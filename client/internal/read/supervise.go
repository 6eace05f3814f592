package read

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/transport"
)

// credit returns how many more names may be hedged now, if only the given part of the whole budget for hedges is to be
// used.
func (r *reads) credit(part float64) int {
	return int(part*float64(leastCredit+r.rate.in(creditTime)) - r.debt)
}

// hedge asks another server for the names of an ask that are still unanswered, if the budget for hedges allows it.
// Otherwise they wait for the panel, which needs no budget.
func (r *reads) hedge(a *ask) {
	if r.credit(1) > 0 {
		r.debt += float64(r.backUp(a))
	}
}

// supervise turns to other servers for what is overdue, and bans a server that others have left far behind.
func (r *reads) supervise(now time.Time) {
	r.debt, r.repaid = max(0, r.debt-float64(now.Sub(r.repaid))/float64(repaidEvery)), now
	for _, s := range r.sources {
		r.standing(s).isBehind = false
	}
	rivalled := len(r.asks) > 0 && r.census(now).unbanned > 1
	for _, a := range r.asks {
		age := now.Sub(a.sent)
		switch {
		case !a.beaten && (a.isRace() || a.backedUp || a.appealed) && a.outrun(now):
			a.to.standing.strike(now, outrunBan)
			a.to.CloseStripes(r.neededConns()...) // one may be dead without knowing it
			r.turnFrom(a.to.Server)
			a.beaten = true
			if !a.isNeeded() {
				r.forget(a)
			}
		case age > limits.LookupTimeout:
			r.forget(a)
		case age > a.patience:
			if a.stage == awaited && !a.to.standing.hasOvertaken(a.sent) {
				a.to.standing.isBehind = true
			} else {
				r.hedge(a)
			}
		case a.lone && rivalled:
			r.hedge(a)
		}
	}
	// If a server has stopped, its later asks will not be answered either, so they are hedged without waiting for their
	// own deadlines.
	for _, a := range r.asks {
		if a.stage == awaited && !a.backedUp && (a.to.standing.isBehind || a.to.silent(now, quietLimit)) {
			r.probe(now)
			r.hedge(a)
		}
	}
}

// probe pings the other servers when one has gone silent. Neighbours tend to fail together, and finding that out from
// each in turn would take seconds.
func (r *reads) probe(now time.Time) {
	if now.Sub(r.lastProbe) > probeEvery {
		r.lastProbe = now
		for _, s := range r.sources {
			if s.IsConnected() {
				r.probeOne(s, now)
			}
		}
	}
}

func (r *reads) probeOne(s *conn.Server, now time.Time) {
	if sent := s.Probe(); sent {
		r.standing(s).probed = now
	}
}

// outrun reports whether this ask has a name that its server has yet to answer, and that another server answered long
// ago. That catches the silent, the slow and the censor alike. It spares a server that waits for an undecided write,
// since the others wait too.
func (a *ask) outrun(now time.Time) bool {
	return slices.ContainsFunc(a.queries, func(q *query) bool {
		if q == nil || q.answeredBy == nil || q.answeredBy.to.Server == a.to.Server {
			return false
		}
		// One that was asked later is given at least as long as the other took.
		took := max(q.answeredAt.Sub(a.sent), q.answeredAt.Sub(q.answeredBy.sent))
		return now.Sub(a.sent) > took*3/2+a.to.roundTrip+slack
	})
}

// isNeeded reports whether some caller still waits for a name that this ask's server has yet to answer. That server may
// be the only honest one that was asked for it, so the ask must be kept however many liars are quicker with other
// names.
func (a *ask) isNeeded() bool {
	return slices.ContainsFunc(a.queries, func(q *query) bool { return q != nil && q.answeredBy == nil && q.waiting() })
}

// neededConns returns the connections that carry an ask which is needed.
func (r *reads) neededConns() (conns []transport.Conn) {
	for _, a := range r.asks {
		if !slices.Contains(conns, a.on) && a.isNeeded() {
			conns = append(conns, a.on)
		}
	}
	return conns
}

// backUp queues an ask's unanswered names to be asked of another server, and returns how many they are.
func (r *reads) backUp(a *ask) (n int) {
	if a.backedUp {
		return 0
	}
	a.backedUp = true
	for _, q := range a.queries {
		// Skip a query that has since been sent in a later ask. That ask will hedge it if need be.
		if q != nil && q.waiting() && !q.queued && q.asked[len(q.asked)-1] == a {
			r.waiting, q.queued = append(r.waiting, q), true
			n++
		}
	}
	r.loop.Wake()
	return n
}

// turnFrom has other servers asked for all the names that s has yet to answer. Its asks stay open, so that it is not
// sent the same names again, and its answers still count if they come first.
func (r *reads) turnFrom(s *conn.Server) {
	for _, a := range r.asks {
		if a.to.Server == s {
			r.backUp(a)
		}
	}
}

// abandon gives up on everything that s was asked.
func (r *reads) abandon(s *conn.Server) {
	for _, a := range r.asks {
		if a.to.Server == s {
			r.backUp(a)
			r.forget(a)
		}
	}
}

// forget drops an ask, and clears its references to its queries. Otherwise asks and queries would keep each other in
// memory, in a chain that grows for as long as an overload lasts.
func (r *reads) forget(a *ask) {
	delete(r.asks, a.ID)
	clear(a.queries)
}

// Lost has others asked for what a server owed when its connection broke.
func (r *reads) Lost(s *conn.Server) {
	r.locked(func(*async.Callbacks) {
		r.standing(s).lost()
		r.abandon(s)
	})
}

// DropHearsay is called after a change of roster. It drops the checkpoints, whose signers may have retired, and the
// refusals, which may have come from retired keys. It lifts the bans too, since an honest server may have been outrun
// by forgers.
func (r *reads) DropHearsay() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.sources {
		r.standing(s).checkpoint = nil
		r.standing(s).pardon()
	}
	for _, c := range r.cohorts {
		for _, q := range c.queries {
			q.refusers = 0
		}
	}
}
