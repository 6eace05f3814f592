package conn

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A comparison is a request for a server's changes of roster, from one that the client has too.
type comparison struct {
	conn  transport.Conn
	id    uint64
	from  *roster.Roster // nil if it asks for all that the client has only on some server's word
	again bool           // the first reply showed no agreement, and the server has yet to send all those
}

// compareRosters checks, once on each connection, the changes that the client has only on some server's word. A forged branch may have
// the length and the operators of the true one, so that nothing else which an honest server says would show it up.
//
// The whole chain from every server would fill a slow link. So it asks only for the last two, whose hash links cover the rest. Those do not
// cover the restarts of a rescue.
func (s *Server) compareRosters() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.beginComparison()
}

// beginComparison is compareRosters for a caller that holds s.mu. It reports whether there was anything to ask.
func (s *Server) beginComparison() (asked bool) {
	v := s.Shard.Verifier
	newest, after := v.Roster().Version(), v.Handed()
	if s.conn == nil || s.conn == s.compared.conn || newest == after {
		return false
	}
	s.compared = comparison{conn: s.conn, id: s.Shard.NextID()}
	if from := v.RosterAt(newest - 1); from != nil && from.Version() > after && v.LastRescue() <= after {
		s.compared.from, after = from, from.Version()
	}
	s.conn.Send(&wire.GetRosters{ID: s.compared.id, After: after})
	return true
}

// comparesAgain reports whether a message is the reply to a comparison, and fails to show that the chains agree up to its start. It then
// asks for all the changes.
func (s *Server) comparesAgain(m *wire.Rosters) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.compared
	if m.ID != c.id {
		return false
	}
	c.again = c.from != nil && (len(m.Changes) == 0 || m.Changes[0].Record.Digest() != c.from.Record.Digest())
	if c.from = nil; c.again {
		c.conn.Send(&wire.GetRosters{ID: c.id, After: s.Shard.Verifier.Handed()})
	}
	return c.again
}

// holdsBack parks a message if the server has been asked again for its changes. Its news must come ahead of its replies, or a request
// could end with what a forger has said, although an honest server had been heard.
func (s *Server) holdsBack(m wire.Message) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.compared
	if news, ok := m.(*wire.Rosters); !c.again || c.conn != s.conn || ok && news.ID == c.id {
		return false
	}
	s.parked.add(m)
	return true
}

func (s *Server) rosters(m *wire.Rosters) {
	if s.comparesAgain(m) {
		return
	}
	known := s.Shard.Verifier.Roster()
	_ = s.FollowCopies(m.Changes) // The changes before a forged one stand.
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
			_ = s.receive(m) // what still does not verify has had its chance
		}
	}
}

// FollowCopies follows a server's list of changes to the roster, as a whole, since a rival is judged by what follows it. The Verifier
// keeps a change for good, so it is given copies, which do not keep the rest of the message in memory.
func (s *Server) FollowCopies(changes []*cert.Certified) error {
	copies := make([]*cert.Certified, len(changes))
	for i, change := range changes {
		copies[i] = new(cert.Certified)
		if err := codec.Decode(codec.Append(nil, change), copies[i]); err != nil {
			return err
		}
	}
	err := s.Shard.Follow(copies...)
	if err != nil {
		_ = s.Shard.Sleep(s.Shard.Ctx, forgeryPause)
	}
	return err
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
