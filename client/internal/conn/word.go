package conn

import "github.com/ark-registry/ark/internal/net/transport"

// Some things have no proof, and are believed once so many seats say them that one is honest. A relay answers for its
// seat, but a thief who has its key is not one of the four who may lie. So only an operator's own key counts there.

// IsOperator reports whether the present connection is to the holder of a seat's own key.
func (s *Server) IsOperator() bool {
	conn, _ := s.State()
	return conn != nil && s.Seat != NoSeat && !s.isRelay(conn)
}

// OnlyOperator returns a test of whether all that the server has said since this call came from its seat's operator.
func (s *Server) OnlyOperator() func() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	before, wasRelayed := s.relayed, s.conn != nil && s.isRelay(s.conn)
	return func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.Seat != NoSeat && !wasRelayed && s.relayed == before
	}
}

// countRelay notes a new connection for OnlyOperator. The caller holds the server's lock.
func (s *Server) countRelay(conn transport.Conn) {
	if conn != nil && s.isRelay(conn) {
		s.relayed++
	}
}
