package conn

import (
	"context"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// stripes is a server's further connections, which carry only lookups. Package read decides how many it needs. It is guarded by the
// server's lock.
type stripes struct {
	conns     []transport.Conn
	opening   int
	turn      int
	notBefore time.Time // after one has failed
}

// Widen opens stripes until there are so many, and returns how many are open already. The server closes those that fall idle.
func (s *Server) Widen(want int, now time.Time) (open int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	st, beside := &s.stripes, s.conn
	for beside != nil && len(st.conns)+st.opening < want && now.After(st.notBefore) {
		st.opening++
		s.Shard.Spawn(func() { s.runStripe(beside) })
	}
	return len(st.conns)
}

// Carrier returns the connection for the next ask, or nil if there is none.
func (s *Server) Carrier() transport.Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	st := &s.stripes
	if len(st.conns) == 0 {
		return s.conn
	}
	st.turn++
	return st.conns[st.turn%len(st.conns)]
}

// CloseStripes closes all the stripes but some.
func (s *Server) CloseStripes(except ...transport.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.stripes.conns {
		if !slices.Contains(except, conn) {
			conn.Close()
		}
	}
}

// runStripe makes a stripe and reads from it. It lasts no longer than the connection that it is beside.
func (s *Server) runStripe(beside transport.Conn) {
	conn, err := s.Shard.Connector.connectAgain(s)
	if s.AttachStripe(conn, beside, err) {
		s.readStripe(conn)
		s.mu.Lock()
		s.stripes.drop(conn)
		s.mu.Unlock()
	}
	if err == nil {
		conn.Close()
		s.Shard.Reads.LostStripe(conn)
	}
}

// AttachStripe takes the end of an attempt at a stripe, and reports whether the stripe is to be used.
func (s *Server) AttachStripe(conn, beside transport.Conn, dialErr error) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	st := &s.stripes
	st.opening = max(st.opening-1, 0)
	// A relay's word must not pass for that of the operator whose connection it is beside.
	if dialErr != nil || s.conn != beside || s.isRelay(conn) && !s.isRelay(beside) {
		st.drop(conn)
		return false
	}
	st.conns = append(st.conns, conn)
	return true
}

// drop forgets a stripe that has failed or ended, and puts off the next.
func (st *stripes) drop(conn transport.Conn) {
	st.conns = slices.DeleteFunc(st.conns, func(other transport.Conn) bool { return other == conn })
	st.notBefore = time.Now().Add(revisitEvery)
}

func (s *Server) readStripe(conn transport.Conn) {
	defer context.AfterFunc(s.Shard.Ctx, func() { conn.Close() })()
	for {
		m, err := conn.Recv()
		if _, full := m.(*wire.Full); full || err != nil {
			return
		}
		s.take(m)
	}
}
