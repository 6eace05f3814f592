package client

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A stripe is a further connection to a server, for lookups alone. TCP takes several round trips to get up to speed, and after a lost
// packet it holds back all that follows, so a heavy reader of a distant server uses several. A heavy writer uses one, or its
// asks would wait behind its records. See journal/lookup-tail.md.
const (
	// stripeNames is how many answers a new connection can carry in its first round trip.
	stripeNames = 12
	maxStripes  = 8
	// distant is the shortest round trip for which stripes are worth their handshakes.
	distant = 20 * time.Millisecond
	// manyWrites is how many writes under way make a Client a heavy writer.
	manyWrites = 32
	// rateMemory is how far back a Client looks, to judge how fast it is reading.
	rateMemory = 100 * time.Millisecond
)

// stripes is a server's stripes. It is guarded by the server's lock.
type stripes struct {
	conns     []transport.Conn
	opening   int
	turn      int
	notBefore time.Time // after one has failed
}

// A meter estimates a rate, from a count in which the past fades.
type meter struct {
	count float64
	at    time.Time
}

func (m *meter) add(n int, now time.Time) {
	m.count = m.count*math.Exp(-float64(now.Sub(m.at))/float64(rateMemory)) + float64(n)
	m.at = now
}

// in returns how many are expected in a time d, at the present rate.
func (m *meter) in(d time.Duration) int { return int(m.count * float64(d) / float64(rateMemory)) }

// stripesFor returns how many stripes the present load needs to a server.
func (r *reads) stripesFor(c candidate) int {
	if n := r.rate.in(c.roundTrip) / stripeNames; n > 1 && c.roundTrip > distant {
		return min(n, maxStripes)
	}
	if c.seat != noSeat && r.writing.Load() >= manyWrites {
		return 1
	}
	return 0
}

// widen opens stripes until there are so many, and returns how many are open already. The server closes those that fall idle.
func (s *server) widen(want int, now time.Time) (open int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	st, beside := &s.stripes, s.conn
	for beside != nil && len(st.conns)+st.opening < want && now.After(st.notBefore) {
		st.opening++
		s.shard.spawn(func() { s.runStripe(beside) })
	}
	return len(st.conns)
}

// carrier returns the connection for the next ask, or nil if there is none.
func (s *server) carrier() transport.Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	st := &s.stripes
	if len(st.conns) == 0 {
		return s.conn
	}
	st.turn++
	return st.conns[st.turn%len(st.conns)]
}

func (s *server) closeStripes(except ...transport.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.stripes.conns {
		if !slices.Contains(except, conn) {
			conn.Close()
		}
	}
}

// runStripe makes a stripe and reads from it. It lasts no longer than the connection that it is beside.
func (s *server) runStripe(beside transport.Conn) {
	conn, err := s.shard.connector.connectAgain(s)
	s.mu.Lock()
	st := &s.stripes
	st.opening--
	if err == nil && s.conn == beside {
		st.conns = append(st.conns, conn)
		s.mu.Unlock()
		s.readStripe(conn)
		s.mu.Lock()
	}
	st.conns = slices.DeleteFunc(st.conns, func(other transport.Conn) bool { return other == conn })
	st.notBefore = time.Now().Add(revisitEvery)
	s.mu.Unlock()
	if err == nil {
		conn.Close()
		s.shard.reads.lostStripe(conn)
	}
}

func (s *server) readStripe(conn transport.Conn) {
	defer context.AfterFunc(s.shard.ctx, func() { conn.Close() })()
	for {
		m, err := conn.Recv()
		if _, full := m.(*wire.Full); full || err != nil {
			return
		}
		s.take(m)
	}
}

// lostStripe has what was asked on a connection asked again.
func (r *reads) lostStripe(conn transport.Conn) {
	r.locked(func(*callbacks) {
		for _, a := range r.asks {
			if a.on == conn {
				r.backUp(a)
				r.forget(a)
			}
		}
	})
}
