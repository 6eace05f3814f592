package operator

import (
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/mirror"
)

// What a peer may send each second: several times what an honest one does at full load.
const (
	peerMessages = 50_000
	peerLookups  = 1_000_000
)

// An honest peer has a connection for each channel, its mirror's and its catch-up's.
const (
	peerConnections  = 2 * (int(wire.Channels) + 2)
	peerMessageBytes = 4 << 20 // room for the largest draft
	peerBufferBytes  = 128 << 20
)

// A session is an accepted connection.
type session struct {
	transport.Conn
	*allowance
	seat    int           // if it is from an operator, or -1
	work    *workBudgets  // that operator's
	waiting chan struct{} // holds a token for each of its events that the loop has yet to run
}

// How many events a connection may have waiting for the loop.
const clientEvents, peerEvents = 2, 8

// Source implements desk.Client.
func (s *session) Source() desk.Source { return s.allowance }

// allowance gives the embedded budgets a name that leaves Source for the method.
type allowance = admit.Source

// A peer is what one seat may take, however many connections it makes. A liar is held to it as any client is.
type peer struct {
	source *admit.Source
	work   workBudgets
	pool   *transport.Pool

	mu       sync.Mutex
	sessions []*session // oldest first
}

func newPeer(limits admit.Limits) *peer {
	return &peer{
		source: &admit.Source{
			Requests: admit.NewBudget(peerMessages), Lookups: admit.NewBudget(peerLookups),
			Claims: admit.NewBudget(limits.Claims), Notices: admit.NewBudget(limits.Claims), Updates: admit.NewBudget(limits.Updates),
		},
		pool: transport.NewPool(peerBufferBytes),
	}
}

// join makes room for a session, at the cost of the oldest: after a partition that one is dead without knowing it.
func (p *peer) join(s *session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sessions = append(p.sessions, s); len(p.sessions) > peerConnections {
		p.sessions[0].Close()
		p.sessions = slices.Delete(p.sessions, 0, 1)
	}
}

func (p *peer) leave(s *session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sessions = slices.DeleteFunc(p.sessions, func(t *session) bool { return t == s })
}

func (o *Operator) serve() {
	peers := make([]*peer, o.verifier.Size())
	for seat := range peers {
		peers[seat] = newPeer(o.cfg.Limits)
	}
	clientLimits := transport.Limits{Message: 1 << 20, Queue: mirror.ReaderQueue, Idle: time.Minute, Pool: transport.NewPool(o.cfg.Limits.BufferBytes)}
	acceptor := transport.NewAcceptor(o.verifier.ID(), o.cfg.Key, []int{o.cfg.Shard}, func(r transport.Remote) transport.Limits {
		seat, ok := o.verifier.Roster().Seat(r.Key)
		if !ok {
			return clientLimits
		}
		limits := transport.Generous
		limits.Message, limits.Pool = peerMessageBytes, peers[seat].pool
		return limits
	})
	gate := admit.NewGate(o.cfg.Limits)
	gate.Serve(o.ctx, o.cfg.Listener, func(raw net.Conn, source *admit.Source) {
		conn, err := acceptor.Accept(o.ctx, raw)
		if err != nil {
			return
		}
		s := &session{Conn: o.cfg.Wrap(conn), allowance: source, waiting: make(chan struct{}, clientEvents)}
		s.seat, _ = o.verifier.Roster().Seat(conn.Remote().Key)
		defer s.Close()
		o.accepted.Store(s, nil)
		defer o.accepted.Delete(s)
		defer o.reads.Forget(s.Conn)
		if s.seat >= 0 {
			p := peers[s.seat]
			s.allowance, s.work, s.waiting = p.source, &p.work, make(chan struct{}, peerEvents)
			p.join(s)
			defer p.leave(s)
			gate.Release(raw)
		} else if changes := o.verifier.Changes(1); len(changes) > 0 {
			s.Send(&wire.Rosters{Changes: changes})
		}
		err = o.converse(s)
		o.cfg.Log.Debug("connection ended", "from", conn.Remote().Addr, "seat", s.seat, "err", err)
	})
}

// converse handles a session's messages, no faster than its budgets allow, until one is in error.
func (o *Operator) converse(s *session) error {
	for s.Requests.Wait(o.ctx) == nil {
		m, err := s.Recv()
		if err == nil {
			err = o.handle(s, m)
		}
		if err != nil {
			return err
		}
	}
	return o.ctx.Err()
}
