package httpapi

import (
	"context"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

const (
	// maxForwards is how many claims are being forwarded at once, each on its own connection, and forwardsPerSecond is
	// how many such connections are made to one seat. Each is half of what an operator allows one address by default.
	// So the mirror can still use its other connections, even if all its callers choose one seat.
	maxForwards, forwardsPerSecond = 256, 125
	// limitLife is how long the mirror keeps to a limit that a seat has stated in a refusal. It must expire, because
	// the seat's administrator may raise the limit, and no message would say so.
	limitLife = time.Minute
	// lineLength is the longest that a claim may wait for a seat with a low limit. Beyond that, a caller does better to
	// turn to another seat at once.
	lineLength = 2 * time.Second
)

// A line is where claims wait to be forwarded to one seat. The seat gives this mirror's address one budget, and beyond
// it refuses every caller's claims alike. The line shares that budget out, so that a few callers cannot shut out the
// rest.
type line struct {
	claims, handshakes admit.Turnstile

	mu       sync.Mutex
	interval time.Duration // to leave between two claims, by the seat's last refusal
	until    time.Time
}

// awaitBudget waits for a source's turn, if the seat has stated a limit. It returns false if the line has no room for it, or ctx ends.
func (l *line) awaitBudget(ctx context.Context, source *admit.Source) bool {
	l.mu.Lock()
	interval, until := l.interval, l.until
	l.mu.Unlock()
	return ctx.Err() == nil && (time.Now().After(until) || l.claims.Pass(ctx, source, interval, int(lineLength/interval)) == nil)
}

// slowTo notes that the seat's budget for this mirror is spent, and earns a claim in each stated interval.
func (l *line) slowTo(stated time.Duration) {
	l.mu.Lock()
	l.interval, l.until = min(stated*5/4, time.Second), time.Now().Add(limitLife)
	l.mu.Unlock()
	l.claims.Drain()
}

// forward gives an envelope to a seat through the mirror's own client. The seats charge all such writes to the mirror,
// so the mirror holds each caller to a budget of its own. It does not fine a caller for a refusal, since the seat may
// be lying.
//
// Only maxForwards claims may be out at once, for all seats together, and a slow seat's claims must not fill those
// places. So a claim waits for the seat's budget before it takes a place, and is never sent as patient.
func (a *api) forward(ctx context.Context, shard, seat int, envelope seal.Envelope, holders roster.Set) (forwarding.Reply, error) {
	const handshake = time.Second / forwardsPerSecond
	source, l := sourceOf(ctx), &a.lines[seat]
	paid := source.Claims.Take(1)
	if !paid {
		return forwarding.Reply{}, errTooMany
	}
	send := func() (forwarding.Reply, error) {
		brief, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if err := l.handshakes.Pass(brief, source, handshake, maxForwards); err != nil {
			return forwarding.Reply{}, errBusy
		}
		return forwarding.Through(a.client).Forward(ctx, shard, seat, envelope, holders)
	}
	brief, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for l.awaitBudget(brief, source) {
		reply, err := inTurn(ctx, a.forwards, send)
		if reply.Interval*5/4 <= handshake {
			return reply, err
		}
		l.slowTo(reply.Interval)
	}
	return forwarding.Reply{}, errBusy
}
