package admit

import (
	"context"
	"time"

	"github.com/ark-registry/ark/internal/parallel"
)

const (
	// handshakeBurst is the fraction of a second's budget for handshakes that may be spent at once.
	handshakeBurst = 0.2
	// All the sources that hold manyConnections or more share just manyShare of the budget for handshakes. Each
	// connection takes memory, and a process in a virtual machine stalls if it takes much memory at once.
	manyConnections, manyShare = 32, 0.125
	// handshakeWait is how long a connection may wait for its turn. Its client will not wait much longer.
	handshakeWait = 3 * time.Second
)

func newHandshakes(l Limits, share float64) Budget {
	if l.Handshakes <= 0 {
		return Budget{}
	}
	perSecond := share * l.Handshakes * float64(parallel.Cores())
	return NewBudgetWithBurst(perSecond, perSecond*handshakeBurst)
}

// awaitTurn waits until the server can afford the connection's handshake, and reports whether that came in time.
//
// Each source has one connection at most in the queue for the common budget, so sources take turns however many connections each
// makes. Trusted addresses do not queue, and nor do those from which an exempt party has called.
func (c *Conn) awaitTurn(ctx context.Context) bool {
	if c.from == nil || c.favoured {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeWait)
	defer cancel()
	select {
	case c.from.handshakeTurn <- struct{}{}:
	case <-c.life.Done():
		return false
	case <-ctx.Done():
		return false
	}
	defer func() { <-c.from.handshakeTurn }()
	if c.oneOfMany {
		if err := c.gate.furtherHandshakes.Wait(ctx); err != nil {
			return false
		}
	}
	return c.gate.handshakes.Wait(ctx) == nil
}
