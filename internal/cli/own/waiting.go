package own

import (
	"context"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/owner"
)

// showProgress tells the owner why a write is taking its time. One that is quick says nothing.
func (a *App) showProgress(p client.Progress) {
	if p.Stage == client.Sent && p.Retries > a.lastProgress.Retries {
		a.Notef("no certificate yet; trying more operators")
	}
	a.lastProgress = p
}

// showEvent tells the owner what a write is waiting for.
func (a *App) showEvent(event owner.Event, name string, version uint64) {
	switch event {
	case owner.Waiting:
		a.Notef("waiting for another command that is writing to %s", name)
	case owner.Settling:
		a.Notef("finishing an earlier write of %s version %d", name, version)
	case owner.Dropped:
		a.Notef("that write can never be saved, as when it follows a version which the registry does not have, so it is dropped")
	case owner.Redoing:
		a.Notef("another write to %s came first; making the change again, to that version", name)
	}
}

// parseMoment reads the value of --at.
func parseMoment(text string, now time.Time) (time.Time, error) {
	at, err := shell.ParseMoment(text, now)
	if err != nil {
		return at, exit.Errorf(exit.Usage, "--at %s: %w", text, err)
	}
	return at, nil
}

// storeAhead is how long before the time of --at a claim is put on disk. If it were stored sooner, an interrupted
// command would leave it pending, and the next command would send it too early.
const storeAhead = 500 * time.Millisecond

// connectAhead is how long before its time a claim's connections are opened. Much earlier, and they would be closed as idle.
const connectAhead = 20 * time.Second

// proveAhead is how long before its time the roster is proven to be current. The proof lasts for 6 s, and without one the claim would
// have to wait for a lookup.
const proveAhead = 4 * time.Second

// hold keeps a signed record back until the time of --at, and has it stored shortly before.
func (w *writer) hold(ctx context.Context, store func() error) error {
	if !time.Now().Before(w.claimAt) {
		return store()
	}
	w.Notef("the claim is signed, and will be sent at %s by this machine's clock; keep this running", w.claimAt.Format(time.RFC3339))
	for _, ahead := range []time.Duration{connectAhead, proveAhead} {
		if err := sleepUntil(ctx, w.claimAt.Add(-ahead), time.Now); err != nil {
			return err
		}
		connecting, stop := context.WithDeadline(ctx, w.claimAt.Add(-storeAhead))
		w.client.Connect(connecting) // If that fails, the claim makes its own connections.
		stop()
	}
	if err := sleepUntil(ctx, w.claimAt.Add(-storeAhead), time.Now); err != nil {
		return err
	}
	if err := store(); err != nil {
		return err
	}
	return sleepUntil(ctx, w.claimAt, time.Now)
}

// sleepUntil looks at the clock each second, since a timer stands still while the machine is suspended.
func sleepUntil(ctx context.Context, t time.Time, clock func() time.Time) error {
	for t = t.Round(0); clock().Before(t); { // Round(0) drops the monotonic reading, so that the times are compared by the wall clock.
		select {
		case <-time.After(min(t.Sub(clock()), time.Second)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// withTimeoutFrom returns a context that ends a timeout after the clock has reached start. It waits for the two
// separately. One timer for both would fire before start if the clock were set back meanwhile, and much too late after
// a suspension.
func withTimeoutFrom(ctx context.Context, start time.Time, timeout time.Duration, clock func() time.Time) (context.Context, context.CancelFunc) {
	if !clock().Before(start) {
		return context.WithTimeout(ctx, timeout)
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		sleepUntil(ctx, start, clock)
		select {
		case <-time.After(timeout):
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}
