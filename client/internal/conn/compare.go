package conn

import "github.com/ark-registry/ark/internal/net/wire"

// compareRosters asks the server for the changes of roster that the client has only on some server's word, once on each
// connection. An honest server's list would show up a forged one.
func (s *Server) compareRosters() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.beginComparison()
}

// beginComparison is compareRosters for a caller that holds s.mu. It reports whether a request had to be sent.
func (s *Server) beginComparison() (asked bool) {
	if s.conn == nil || s.conn == s.comparedOn {
		return false
	}
	comparison, request := s.Shard.Follower.Compare(s.Shard.NextID)
	if request != nil {
		s.comparison, s.comparedOn = comparison, s.conn
		s.conn.Send(request)
	}
	return request != nil
}

// comparesAgain reports whether a list of changes is to be dropped, since the server has been asked for a longer one.
func (s *Server) comparesAgain(m *wire.Rosters) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	request := s.comparison.Again(m)
	if request != nil {
		s.comparedOn.Send(request)
	}
	return request != nil
}

// holdsBack parks a message that must not be acted on until compareRosters has its answer, and reports whether it did.
func (s *Server) holdsBack(m wire.Message) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	waits := s.comparedOn == s.conn && s.comparison.HoldsBack(m)
	if waits {
		s.parked.add(m)
	}
	return waits
}

func (s *Server) rosters(m *wire.Rosters) {
	if s.comparesAgain(m) {
		return
	}
	known := s.Shard.Verifier.Roster()
	_ = s.Shard.Follower.Take(m) // The changes before a forged one stand.
	if conn, _ := s.State(); conn != nil && known != s.Shard.Verifier.Roster() {
		s.Shard.takeCheckpoint(conn.Remote().Checkpoint) // It may be of the roster that has just become known.
	}
	s.reply(m.ID, m)
	s.mu.Lock()
	parked := s.parked
	s.parked = parking{}
	s.mu.Unlock()
	for _, encoded := range parked.messages {
		if m, err := wire.Decode(encoded); err == nil {
			_ = s.receive(m) // What still does not verify is dropped.
		}
	}
}

// A parking holds messages that cannot be verified yet. They are kept encoded, because only then is their size known.
type parking struct {
	messages [][]byte
	bytes    int
}

func (p *parking) add(m wire.Message) {
	encoded, err := wire.Append(nil, m)
	if err == nil && p.bytes+cap(encoded) <= maxParkedBytes {
		p.messages = append(p.messages, encoded)
		p.bytes += cap(encoded)
	}
}
