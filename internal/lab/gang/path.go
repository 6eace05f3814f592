package gang

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
)

const (
	// PathDelay is how long thieves can hold up a claim between its client and an honest seat.
	PathDelay = 2 * time.Second
	// The thieves cannot read the connection, so they take any write of leastClaim bytes for a claim. They let the
	// first handshakeWrites pass, or the client would go elsewhere.
	leastClaim, handshakeWrites = 700, 2
)

// Waylay returns the dialer of a client whose network path the thieves control. While held is true of the server's
// address, whatever could be a claim is delayed by PathDelay, and all that follows it waits.
func Waylay(dial transport.DialFunc, held func(addr string) bool) transport.DialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return &waylaid{Conn: conn, held: func() bool { return held(addr) }}, nil
	}
}

type waylaid struct {
	net.Conn
	held func() bool

	mu     sync.Mutex
	writes int
	queue  []lateWrite
}

type lateWrite struct {
	due   time.Time
	bytes []byte
}

// NetConn returns the socket, for those who set its options.
func (w *waylaid) NetConn() net.Conn { return w.Conn }

func (w *waylaid) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	late := lateWrite{due: time.Now()}
	if w.writes++; w.writes > handshakeWrites && len(p) >= leastClaim && w.held() {
		late.due = late.due.Add(PathDelay)
	} else if len(w.queue) == 0 {
		return w.Conn.Write(p)
	}
	late.bytes = slices.Clone(p)
	if w.queue = append(w.queue, late); len(w.queue) == 1 {
		go w.release(late)
	}
	return len(p), nil
}

// release writes the queue out. If that fails, the reader will learn that the connection has ended.
func (w *waylaid) release(next lateWrite) {
	for {
		time.Sleep(time.Until(next.due))
		w.Conn.Write(next.bytes)
		w.mu.Lock()
		if w.queue = w.queue[1:]; len(w.queue) == 0 {
			w.mu.Unlock()
			return
		}
		next = w.queue[0]
		w.mu.Unlock()
	}
}
