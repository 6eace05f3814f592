package follow

import (
	"sync"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A forged branch may have the length and the operators of the true one, so that nothing else which an honest server
// says would show it up. Every connection that lasts therefore compares the unproven changes with its server's. The
// whole chain from every server of every shard would fill a slow link.

// A Comparison asks for the last two changes alone, whose hash links cover the earlier ones, and for all the unproven
// ones only if those two are not the Verifier's. The zero value has not begun. It is not safe for concurrent use.
type Comparison struct {
	follower Follower
	id       uint64
	from     *roster.Roster // with which the reply should begin; nil if all the unproven changes have been asked for
	again    bool           // the first reply showed no agreement, and the second has yet to come
}

// Compare begins a Comparison. The request is nil if the Verifier has no unproven change.
func (f Follower) Compare(nextID func() uint64) (Comparison, *wire.GetRosters) {
	v := f.Verifier
	newest, handed := v.Roster().Version(), v.Handed()
	if newest == handed {
		return Comparison{}, nil
	}
	id := nextID()
	c, request := Comparison{follower: f, id: id}, f.Unproven(id)
	linksCoverAll := v.LastRescue() <= handed // They do not cover the checkpoints at which a rescue restarts.
	if from := v.RosterAt(newest - 1); from != nil && from.Version() > handed && linksCoverAll {
		c.from, request.After = from, from.Version()
	}
	return c, request
}

// Again must be shown each list that arrives. If that is the first reply, and fails to show that the chains agree up to
// its start, it returns the request to send, and the list is to be dropped. Otherwise the list is to be taken.
func (c *Comparison) Again(m *wire.Rosters) *wire.GetRosters {
	if m.ID != c.id {
		return nil
	}
	c.again = c.from != nil && (len(m.Changes) == 0 || m.Changes[0].Record.Digest() != c.from.Record.Digest())
	if c.from = nil; !c.again {
		return nil
	}
	return c.follower.Unproven(c.id)
}

// HoldsBack reports whether a message must wait for the second reply. Otherwise a request could end with what a forger
// has said, although an honest server had been heard.
func (c *Comparison) HoldsBack(m wire.Message) bool {
	list, isList := m.(*wire.Rosters)
	isReply := isList && list.ID == c.id
	return c.again && !isReply
}

// A Source is a connection over which a mirror asks for the changes again and again. It begins with a Comparison. It
// then asks for all that this connection has not shown yet, whatever other servers have, so that a forger gains nothing
// by making its branch the longer. It is safe for concurrent use.
type Source struct {
	follower Follower
	send     func(wire.Message)

	mu         sync.Mutex
	lastID     uint64
	comparison Comparison
	shown      *roster.Roster // the Verifier's roster at the last version that the connection has shown
}

// firstID keeps a Source's requests apart from the others on its connection, which are counted from zero.
const firstID = 1 << 52

// Source returns the Source for a new connection, given its Send.
func (f Follower) Source(send func(wire.Message)) *Source {
	return &Source{follower: f, send: send, lastID: firstID}
}

// Ask sends the next request. If the Verifier has gone over to another branch, the connection's earlier lists were not
// held against that one, so it compares anew.
func (s *Source) Ask() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shown != nil && s.follower.Verifier.RosterAt(s.shown.Version()) == s.shown {
		s.send(&wire.GetRosters{After: s.shown.Version()})
		return
	}
	comparison, request := s.follower.Compare(func() uint64 { s.lastID++; return s.lastID })
	if s.comparison = comparison; request == nil {
		request = s.follower.Unproven(0)
	}
	s.send(request)
}

// Take must be given each list that arrives. Its error is that of Follower.Take. An announced change of another branch means nothing
// without those before it, so a list that is refused does not count as shown.
func (s *Source) Take(m *wire.Rosters) error {
	s.mu.Lock()
	request := s.comparison.Again(m)
	s.mu.Unlock()
	if request != nil {
		s.send(request)
		return nil
	}
	err := s.follower.Take(m)
	if v := s.follower.Verifier; err == nil && len(m.Changes) > 0 {
		last := m.Changes[len(m.Changes)-1].Record.Version
		s.mu.Lock()
		s.shown = v.RosterAt(min(last, v.Roster().Version()))
		s.mu.Unlock()
	}
	return err
}

// Exchange is Ask and Take for a connection that carries nothing else. It returns only the errors of recv, since a
// list that does not verify changes nothing.
func (s *Source) Exchange(recv func() (wire.Message, error)) error {
	for s.Ask(); ; {
		m, err := recv()
		if list, ok := m.(*wire.Rosters); ok {
			_ = s.Take(list)
		}
		s.mu.Lock()
		awaitsMore := s.comparison.again
		s.mu.Unlock()
		if err != nil || !awaitsMore {
			return err
		}
	}
}
