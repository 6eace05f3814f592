package admit

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/parallel"
)

// A Conn is a connection that a gate has let in. Every byte read from it is paid for from its source's budget.
type Conn struct {
	net.Conn
	Source *Source
	// RetryAfter is nonzero if the gate had no place for the connection, and has only let it into the lobby. Its
	// handler must then serve nothing, and tell the client to return after this time.
	RetryAfter time.Duration

	gate      *Gate
	from      *Source // the address that it came from, or nil if that is trusted; the same as Source until Exempt
	arrived   time.Time
	oneOfMany bool // its source had manyConnections already
	favoured  bool // an exempt party had called from its address
	exempt    atomic.Bool
	life      context.Context // ends when it is closed
	end       context.CancelFunc

	// The rest is guarded by the Gate.
	standing  standing
	busyUntil time.Time   // when the last of its requests will be over
	openUntil time.Time   // until when it may begin any, once it is dismissed
	closing   *time.Timer // once it is dismissed, or in the lobby
	promised  *place      // if its place is promised to another
}

// A standing is how the Gate counts a connection.
type standing uint8

const (
	uncounted standing = iota // trusted, exempt or closed
	placed                    // it holds one of Limits.Connections
	dismissed                 // it has lost its place, and is finishing its requests
	guest                     // it is in the lobby, only to be told when to return
)

// Read pauses while the source has sent more than its budget allows. It counts the bytes as they come from the socket,
// so padding of any kind is charged just as a request is.
func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.giveWay(n)
	if delay := c.Source.Bytes.owe(n); delay > 0 {
		select {
		case <-time.After(delay):
		case <-c.life.Done():
		}
	}
	return n, err
}

// giveWay holds up a stranger's connection before it handles so many bytes, if the process has more urgent work.
func (c *Conn) giveWay(bytes int) {
	if c.IsStranger() {
		GiveWay(bytes)
	}
}

// GiveWay is like Conn.giveWay, for a stranger's request that has not come over a Conn.
func GiveWay(bytes int) {
	const smallMessage = 2048
	parallel.GiveWay(1 + bytes/smallMessage)
}

// IsStranger reports whether the connection has no special standing. It is false for a trusted address and for an
// exempt party, such as a peer. It is also false for an address that such a party has called from, so that its next
// handshake is not held up.
func (c *Conn) IsStranger() bool { return c.from != nil && !c.favoured && !c.exempt.Load() }

// Context returns a context that ends when the connection is closed, as it is when its gate stops serving. A handler must
// wait under no other. The gate counts only open connections, so nothing bounds the handlers that outlive theirs, or the
// messages that those hold.
func (c *Conn) Context() context.Context { return c.life }

// NetConn returns the socket, for those who set its options.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// Begin asks whether the connection may begin a request that lasts at most life. If so, the gate will not close the
// connection before then. If not, the handler must refuse the request, because the connection has lost its place and
// will be closed sooner.
func (c *Conn) Begin(life time.Duration) bool {
	now := time.Now()
	end := now.Add(life)
	c.gate.mu.Lock()
	defer c.gate.mu.Unlock()
	select {
	case <-c.life.Done(): // the request was read just before
		return false
	default:
	}
	if c.standing == dismissed && !now.Before(c.openUntil) {
		return !end.After(c.busyUntil)
	}
	if end.After(c.busyUntil) {
		c.busyUntil = end
	}
	return true
}

// remaining is how much longer a dismissed connection must be left open, as things stand.
func (c *Conn) remaining(now time.Time) time.Duration {
	return max(0, c.busyUntil.Sub(now), c.openUntil.Sub(now))
}

func (c *Conn) closeWhenOver() {
	c.gate.mu.Lock()
	wait, due := c.remaining(time.Now()), c.standing == dismissed
	if due && wait > 0 {
		c.closing.Reset(wait)
	}
	c.gate.mu.Unlock()
	if due && wait == 0 {
		c.Close()
	}
}

// Exempt frees a connection of the gate's limits, even one in the lobby, and charges it to another source. It is for a
// caller that has proved to be a known party, such as an operator. The handler must then bound that party's connections
// itself. From then on the lobby favours the party's address. Only the goroutine that reads may call Exempt.
func (c *Conn) Exempt(party any, source *Source) {
	c.Source, c.RetryAfter = source, 0
	c.exempt.Store(true)
	if c.from == nil {
		return
	}
	c.gate.Favour(party, c.from)
	c.gate.mu.Lock()
	defer c.gate.mu.Unlock()
	c.gate.remove(c, time.Now())
}

// Close also gives up the connection's place.
func (c *Conn) Close() error {
	c.gate.mu.Lock()
	c.gate.remove(c, time.Now())
	c.end()
	c.gate.mu.Unlock()
	return c.Conn.Close()
}
