package load

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/check"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/record"
)

const (
	absentPrefix = "absent-"
	// recentShare of the lookups of existing names go to the last few claimed, which is where a stale answer would show.
	recentShare, recentNames = 0.01, 64
	// sweepWindow is how many of the final lookups are in flight at once.
	sweepWindow = 1 << 15
)

// A read is one fresh lookup, with its retries.
type read struct {
	*Load
	client *client.Client
	name   string
	ticket report.Ticket
	began  time.Duration
	tries  int
	// then, if set, takes the outcome of a lookup that is in no class.
	then func(check.Op)
}

func (s *sender) lookup(int) {
	s.wait()
	r := &read{Load: s.Load, client: s.clients[s.index%len(s.clients)], name: s.nameToRead(), ticket: s.ticket(report.Lookup)}
	if s.Recorder.Offer(r.ticket); s.admit() {
		r.began = s.now()
		r.send()
	}
}

func (s *sender) nameToRead() string {
	claimed := s.names.claimedCount()
	switch {
	case s.random.Float64() < s.rates.AbsentShare || s.Workload.PreloadNames+claimed == 0:
		return workload.Name(absentPrefix, s.random.IntN(1<<40))
	case claimed > 0 && s.random.Float64() < recentShare:
		return s.nameAt(s.Workload.PreloadNames + claimed - 1 - s.random.IntN(min(claimed, recentNames)))
	}
	return s.nameAt(s.rank(s.rates.LookupZipf))
}

// consult makes a lookup that is in no class, and hands on its outcome.
func (l *Load) consult(c int, name string, then func(check.Op)) {
	l.inFlight.Add(1)
	now := l.now()
	(&read{Load: l, client: l.clients[c], name: name, ticket: report.Ticket{Due: now}, began: now, then: then}).send()
}

func (r *read) send() { r.client.LookupAsync(r.name, r.start.Add(r.ticket.Due+lookupPatience), r.done) }

func (r *read) done(result *client.Result, err error) {
	if err != nil {
		if r.tries++; r.retry(err, r.tries, r.ticket.Due, lookupPatience, r.send) {
			return
		}
		r.failed("lookups", err)
	}
	defer r.inFlight.Add(-1)
	op := check.Op{Op: check.Lookup, Name: r.name, Start: r.began, End: r.now(), Outcome: check.Refused}
	if err == nil {
		if op.Got(result.Record); !result.Fresh {
			r.Checker.Violate(check.WrongAnswer, "a fresh lookup of %s gave a result that is not proven fresh", r.name)
		}
	}
	r.History.Add(&op)
	if r.then != nil {
		r.then(op)
		return
	}
	if err == nil {
		r.Recorder.Complete(r.ticket, op.End)
		if r.Checker.Follows(r.name) || !r.untouched(r.name, op.Record) {
			r.Checker.Add(&op)
		}
	} else if refused := new(client.RefusedError); errors.As(err, &refused) {
		r.Recorder.Refuse(r.ticket)
	}
}

// untouched reports whether a name is as the preload left it. That spares the checker millions of names that nobody writes.
func (l *Load) untouched(name string, r *record.Record) bool {
	if r == nil {
		return strings.HasPrefix(name, absentPrefix)
	}
	var buf [256]byte
	return r.Version == 1 && r.Name == name && l.Workload.IsPreloaded(name) && bytes.Equal(r.Data, l.Workload.AppendData(buf[:0], name, 0))
}

// Sweep ends a run with a fresh lookup of every name that was written. Refusals get two more rounds, and a round is
// cut short if the registry has answered nothing at all for a while.
func (l *Load) Sweep(ctx context.Context) {
	const rounds = 3
	names := l.Checker.Written()
	for round := 1; round <= rounds && len(names) > 0; round++ {
		refused := l.sweep(ctx, names)
		names = names[:0]
		for _, op := range refused {
			if names = append(names, op.Name); round == rounds {
				l.Checker.Final(&op)
			}
		}
	}
}

func (l *Load) sweep(ctx context.Context, names []string) (refused []check.Op) {
	var mu sync.Mutex
	answered := l.now()
	window := make(chan struct{}, sweepWindow)
	for i, name := range names {
		window <- struct{}{}
		mu.Lock()
		hopeless := ctx.Err() != nil || len(refused) > 0 && l.now()-answered > lookupPatience
		if hopeless {
			refused = append(refused, check.Op{Op: check.Lookup, Name: name, Outcome: check.Refused})
			<-window
		}
		if mu.Unlock(); hopeless {
			continue
		}
		l.consult(i%len(l.clients), name, func(op check.Op) {
			defer func() { <-window }()
			mu.Lock()
			defer mu.Unlock()
			if op.Outcome == check.Refused {
				refused = append(refused, op)
				return
			}
			answered = op.End
			l.Checker.Final(&op)
			l.count("final_lookups")
		})
	}
	for range sweepWindow {
		window <- struct{}{}
	}
	return refused
}
