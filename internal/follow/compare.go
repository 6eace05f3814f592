package follow

import (
	"sync"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Retired keys can forge a branch of the chain of rosters with the same length and operators as the true one. No
// ordinary reply of an honest server would expose that. So every lasting connection begins by comparing its server's
// changes of roster with the unproven ones, which are those that did not come with the genesis file. To fetch the whole
// chain from every server of every shard would fill a slow link, so a Comparison asks for less.

// A Comparison checks a server's chain of rosters against the Verifier's. It asks for the last two changes, whose hash
// links cover the earlier ones. Only if those differ from the Verifier's does it ask for all the unproven changes. The
// zero value has not begun. It is not safe for concurrent use.
type Comparison struct {
	follower Follower
	id       uint64
	from     *roster.Roster // the roster with which the reply should begin; nil if all the unproven changes have been asked for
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
	linksCoverAll := v.LastRescue() <= handed // Hash links do not cover the checkpoints at which a rescue restarts.
	if from := v.RosterAt(newest - 1); from != nil && from.Version() > handed && linksCoverAll {
		c.from, request.After = from, from.Version()
	}
	return c, request
}

// Again must be given each list of changes that arrives. If the list is the first reply, and does not show that the two
// chains agree up to its start, Again returns a second request. The caller must then send that and drop the list. If
// Again returns nil, the caller takes the list.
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

// HoldsBack reports whether a message must wait until the Comparison's second reply has come. Otherwise a request could
// finish with a forger's answer, while an honest server was about to expose the forgery.
func (c *Comparison) HoldsBack(m wire.Message) bool {
	list, isList := m.(*wire.Rosters)
	isReply := isList && list.ID == c.id
	return c.again && !isReply
}

// A Source is a connection over which a mirror polls for changes of roster. It begins with a Comparison. After that it
// asks for every change that this connection has not yet shown, even if other servers have. So a forger cannot hide the
// true branch by making its own longer. It is safe for concurrent use.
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

// Ask sends the next request for changes. If the Verifier has switched to another branch, Ask begins a new Comparison,
// since the connection's earlier lists were compared with the old branch.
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

// Take must be given each list of changes that arrives. Its error is that of Follower.Take. A list that the Verifier
// refuses does not count as shown, so it will be asked for again. It may be the tail of another branch, which verifies
// only with the changes before it.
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
