package httpapi

import (
	"context"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/seal"
)

const (
	// maxForwards is how many claims are out at once on connections of their own, and forwardsPerSecond how many of those are made to
	// one seat. Each is half of what an operator allows one address by default, so that the mirror keeps its other connections, and
	// can use them, even if all its callers choose one seat.
	maxForwards, forwardsPerSecond = 256, 125
	// limitLife is how long a seat's word on its limit is kept to. Its administrator may raise that, and no refusal would then say so.
	limitLife = time.Minute
)

// A line is where claims wait for their turn to be forwarded to one seat. Beyond the budget that the seat gives this mirror's address, it
// would refuse every caller's claims alike, and a few callers could shut out the rest.
type line struct {
	admit.Turnstile

	mu     sync.Mutex
	stated time.Duration // the time for one claim, by the seat's last refusal
	until  time.Time
}

// interval returns the time to leave between two claims.
func (l *line) interval() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().After(l.until) {
		l.stated = 0
	}
	return min(max(time.Second/forwardsPerSecond, l.stated*5/4), time.Second)
}

// slowTo notes that the seat's budget for this mirror is spent, and earns a claim in each interval.
func (l *line) slowTo(interval time.Duration) {
	l.mu.Lock()
	l.stated, l.until = interval, time.Now().Add(limitLife)
	l.mu.Unlock()
	l.Drain()
}

// forward gives an envelope to a seat through the mirror's own client. The seats see all such writes as the mirror's, so it holds
// each caller to its own budget. It fines nobody for a refusal, which is the word of one seat that may be lying.
func (a *api) forward(ctx context.Context, shard, seat int, envelope seal.Envelope) (forwarding.Reply, error) {
	source, l := sourceOf(ctx), &a.lines[seat]
	paid := source.Claims.Take(1)
	if !paid {
		return forwarding.Reply{}, errTooMany
	}
	return inTurn(ctx, a.forwards, func() (reply forwarding.Reply, err error) {
		brief, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		for err = errBusy; brief.Err() == nil && l.Pass(brief, source, l.interval) == nil; l.slowTo(reply.Interval) {
			if reply, err = forwarding.Through(a.client).Forward(ctx, shard, seat, envelope); reply.Interval == 0 {
				break
			}
		}
		return reply, err
	})
}
