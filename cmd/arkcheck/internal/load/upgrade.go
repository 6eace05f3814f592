package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// SteadyWrite is the note of the writes that WriteSteadily records.
const SteadyWrite = "steady"

// demand records a lack of progress unless ok.
func (l *Load) demand(ok bool, since time.Duration, what string, why any) bool {
	if !ok {
		l.rec.Add(history.Event{Kind: history.Calm, Start: since, Name: record.RosterName, Note: what, Error: fmt.Sprint(why)})
	}
	return ok
}

// WriteSteadily has each client claim a name and change it, again and again, until stop is called. Each write is a
// single call with no rival, so one that is not saved is recorded as a lack of progress. An honest operator that waits
// to be vouched for is recorded in the same way.
func (l *Load) WriteSteadily(ctx context.Context) (stop func()) {
	running, cancel := context.WithCancel(ctx)
	var writers sync.WaitGroup
	repeat := func(step func() bool) {
		writers.Go(func() {
			for running.Err() == nil && step() {
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	for c := range Clients {
		repeat(func() bool { return l.claimAndChange(ctx, c) })
	}
	repeat(func() bool {
		began := l.rec.Now()
		for _, a := range l.accounts(running) {
			if a.Awaits == "vouch" && !slices.Contains(l.liars, a.Seat) {
				return l.demand(false, began, "an upgrade", fmt.Sprintf("%d awaits a vouch", a.Seat))
			}
		}
		return true
	})
	return func() {
		cancel()
		writers.Wait()
	}
}

func (l *Load) claimAndChange(ctx context.Context, c int) bool {
	name, began := l.secretName(), l.rec.Now()
	var prev *record.Record
	for range 3 {
		next := l.sign(l.change(name, prev), prev)
		saved := l.submit(ctx, c, SteadyWrite, next, patience)
		if !l.demand(saved, began, "a steady write", fmt.Sprintf("version %d of %s was not saved by its first call", next.Version, name)) {
			return false
		}
		prev = next
	}
	return true
}

func (l *Load) accounts(ctx context.Context) []client.Status {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return l.clients[Observer].Status(ctx)
}

// CanRun reports whether an operator states that it can run a revision of the rules.
func (l *Load) CanRun(ctx context.Context, seat, revision int) bool {
	var account client.Status
	insist(ctx, func(ctx context.Context) bool {
		account = l.accounts(ctx)[seat]
		return account.Err == nil
	})
	return account.Revision >= revision
}

// DemandRefusal submits a switch to a revision that some operators cannot follow, although they are not excused.
func (l *Load) DemandRefusal(ctx context.Context, change *record.Record, excused roster.Set) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := l.rec.Now()
	_, err := l.clients[Observer].ReviseWithout(ctx, change, excused)
	return l.demand(errors.Is(err, client.ErrLagging), began, "the refusal of a switch that some cannot follow", err)
}

// Revise is ChangeRoster for a switch to a new revision.
func (l *Load) Revise(ctx context.Context, change *record.Record, excused roster.Set) bool {
	return l.changeRoster(ctx, change, func() {}, func(ctx context.Context, r *record.Record) (*client.Outcome, error) {
		return l.clients[Observer].ReviseWithout(ctx, r, excused)
	})
}

// AwaitLeftBehind waits until an operator says that it takes no part until it is upgraded.
func (l *Load) AwaitLeftBehind(ctx context.Context, seat int) bool {
	began := l.rec.Now()
	says := insist(ctx, func(ctx context.Context) bool {
		account := l.accounts(ctx)[seat]
		return account.Awaits == "upgrade" && account.State != "live"
	})
	return l.demand(says, began, "a switch of revision", fmt.Sprintf("%d does not say that it awaits an upgrade", seat))
}
