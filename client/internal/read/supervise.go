package read

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/transport"
)

// credit is how many more names may be asked for twice, if only a part of the whole credit is to be used.
func (r *reads) credit(part float64) int {
	return int(part*float64(leastCredit+r.rate.in(creditTime)) - r.debt)
}

// hedge has another server asked for all that is open in a, if the debt allows it. Otherwise a name waits for the panel, which needs no credit.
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
	// What a server that has stopped was asked since will not come either, and need not wait out its own patience.
	for _, a := range r.asks {
		if a.stage == awaited && !a.backedUp && (a.to.standing.isBehind || a.to.silent(now, quietLimit)) {
			r.probe(now)
			r.hedge(a)
		}
	}
}

// probe finds out who else has gone silent. Neighbours tend to fail together, and trying each in turn would take seconds.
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

// outrun reports whether a name is still open here that another server answered long ago. That catches the silent, the
// slow and the censor alike, and spares a server that waits for an undecided write, since the others wait too.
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

// isNeeded reports whether a name that is open here is still waited for. The server may be the only honest one that was asked for it,
// so its answer must count however many liars are quicker with other names.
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

// backUp queues what is open in a to be asked of another server, and returns how much that is.
func (r *reads) backUp(a *ask) (n int) {
	if a.backedUp {
		return 0
	}
	a.backedUp = true
	for _, q := range a.queries {
		// A query that a later ask has taken over is that one's to look after.
		if q != nil && q.waiting() && !q.queued && q.asked[len(q.asked)-1] == a {
			r.waiting, q.queued = append(r.waiting, q), true
			n++
		}
	}
	r.loop.Wake()
	return n
}

// turnFrom has other servers asked for all that s owes. Its asks stand, so that it is not put the same names again, and its
// answers still count if they come first.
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

// forget drops an ask. It lets go of its queries, or they and their asks would form a chain for as long as an overload lasts.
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

// DropHearsay drops the checkpoints, whose signers may have retired, and the refusals, which may have come from those. It lifts the
// bans too: an honest server may have been outrun by forgers.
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
