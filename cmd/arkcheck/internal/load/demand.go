package load

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/record"
	"golang.org/x/sync/errgroup"
)

const (
	patience = time.Minute // nothing promises a time, so this is where slow becomes stalled
	attempt  = 10 * time.Second
)

// insist repeats try until it succeeds, or patience runs out.
func insist(ctx context.Context, try func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for !try(ctx) {
		time.Sleep(100 * time.Millisecond)
		if ctx.Err() != nil {
			return false
		}
	}
	return true
}

// DemandProgress has every client claim a new name, and takes every hot name one version further.
func (l *Load) DemandProgress(ctx context.Context, when string) bool {
	var demands errgroup.Group
	for i := range Clients + hotNames {
		demands.Go(func() error {
			name, prev := "", (*record.Record)(nil)
			if i < hotNames {
				name, prev = l.hotName(i)
			} else {
				name = l.secretName()
			}
			window := history.Event{Kind: history.Calm, Start: l.rec.Now(), Name: name, Note: when}
			defer func() { l.rec.Add(window) }()
			c, r := i%Clients, l.sign(l.change(name, prev), prev)
			if insist(ctx, func(ctx context.Context) bool { return l.submit(ctx, c, "demand", r, attempt) }) &&
				insist(ctx, func(ctx context.Context) bool { return l.lookup(ctx, c, history.Lookup, name) }) {
				return nil
			}
			window.Error = fmt.Sprintf("client %d gave up", c)
			return context.DeadlineExceeded
		})
	}
	return demands.Wait() == nil
}

// DemandStale waits until a name can be read without a quorum.
func (l *Load) DemandStale(ctx context.Context) {
	name, _ := l.hotName(0)
	insist(ctx, func(ctx context.Context) bool { return l.lookup(ctx, 0, history.Stale, name) })
}

// Await waits until the honest operators are Recovered or Converged.
func (l *Load) Await(ctx context.Context, kind history.Kind, when string) bool {
	e := history.Event{Kind: kind, Start: l.rec.Now(), Note: when}
	defer func() { l.rec.Add(e) }()
	return insist(ctx, func(context.Context) bool {
		e.Operators = l.status(ctx)
		reached := map[int]uint64{}
		return !slices.ContainsFunc(e.Operators, func(o history.Operator) bool {
			if slices.Contains(l.liars, o.Seat) {
				return false
			}
			other, seen := reached[o.Shard]
			reached[o.Shard] = o.Checkpoint
			return o.State != "live" || kind == history.Converged && seen && other != o.Checkpoint
		})
	})
}

// Audit ends a recording: it reads every version of every name and of the roster, gathers the evidence, and compares the operators' roots.
func (l *Load) Audit(ctx context.Context) {
	names := l.names.All()
	reading, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var readers sync.WaitGroup
	for share := range slices.Chunk(names, len(names)/64+1) {
		readers.Go(func() {
			for _, name := range share {
				if reading.Err() != nil || !insist(reading, func(ctx context.Context) bool { return l.versions(ctx, name) }) {
					giveUp()
				}
			}
		})
	}
	readers.Wait()
	l.recordRosters()
	insist(ctx, l.evidence)
	l.Await(ctx, history.Converged, "the end")
}

func (l *Load) evidence(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, attempt)
	defer cancel()
	e := history.Event{Kind: history.Evidence, Start: l.rec.Now()}
	cases, err := l.clients[Observer].Evidence(ctx)
	for _, c := range cases {
		e.Accused = append(e.Accused, c.Seat())
	}
	l.rec.Add(e)
	return err == nil
}
