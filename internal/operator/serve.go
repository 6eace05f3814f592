package operator

import (
	"bytes"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/admit"
	"github.com/ark-registry/ark/internal/node"
	"github.com/ark-registry/ark/internal/transport"
	"github.com/ark-registry/ark/internal/wire"
	"github.com/ark-registry/ark/record"
)

// What a peer may send each second: several times what an honest one does at full load.
const (
	peerMessages = 50_000
	peerEntries  = 500_000
	peerLookups  = 1_000_000
)

// An honest peer has three connections: its link, its mirror's and its catch-up's.
const (
	peerConnections = 8
	peerBufferBytes = 128 << 20
)

// watchCost is how many lookups a watched slot, or a peek, counts as: it takes the node's own time, and may take a read from disk.
const watchCost = 8

// A session is an accepted connection.
type session struct {
	transport.Conn
	*admit.Source
	seat    int          // if it is from an operator, or -1
	entries admit.Budget // in that operator's batches
}

// A peer is what one seat may take, however many connections it makes. A liar is held to it as any client is.
type peer struct {
	source  *admit.Source
	entries admit.Budget
	pool    *transport.Pool

	mu       sync.Mutex
	sessions []*session // oldest first
}

func newPeer(limits admit.Limits) *peer {
	return &peer{
		source: &admit.Source{
			Requests: admit.NewBudget(peerMessages), Lookups: admit.NewBudget(peerLookups),
			Claims: admit.NewBudget(limits.Claims), Updates: admit.NewBudget(limits.Updates),
		},
		entries: admit.NewBudget(peerEntries), pool: transport.NewPool(peerBufferBytes),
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
	clientLimits := transport.Limits{Message: 1 << 20, Queue: 16 << 20, Idle: time.Minute, Pool: transport.NewPool(o.cfg.Limits.BufferBytes)}
	acceptor := transport.NewAcceptor(o.verifier.ID(), o.cfg.Key, []int{o.cfg.Shard}, func(r transport.Remote) transport.Limits {
		seat, ok := o.verifier.Roster().Seat(r.Key)
		if !ok {
			return clientLimits
		}
		limits := transport.Generous
		limits.Pool = peers[seat].pool
		return limits
	})
	gate := admit.NewGate(o.cfg.Limits)
	gate.Serve(o.ctx, o.cfg.Listener, func(raw net.Conn, source *admit.Source) {
		conn, err := acceptor.Accept(o.ctx, raw)
		if err != nil {
			return
		}
		s := &session{Conn: o.cfg.Wrap(conn), Source: source}
		s.seat, _ = o.verifier.Roster().Seat(conn.Remote().Key)
		defer s.Close()
		o.accepted.Store(s, nil)
		defer o.accepted.Delete(s)
		defer o.reads.Forget(s.Conn)
		if s.seat >= 0 {
			p := peers[s.seat]
			s.Source, s.entries = p.source, p.entries
			p.join(s)
			defer p.leave(s)
			gate.Release(raw)
		} else if changes := o.verifier.Changes(1); len(changes) > 0 {
			s.Send(&wire.Rosters{Changes: changes})
		}
		o.cfg.Log.Debug("connection ended", "from", conn.Remote().Addr, "seat", s.seat, "err", o.converse(s))
	})
}

// converse handles a session's messages, no faster than its budgets allow, until one is in error.
func (o *Operator) converse(s *session) error {
	for s.Requests.Wait(o.ctx) == nil {
		m, err := s.Recv()
		if batch, ok := m.(*wire.Batch); ok {
			err = s.entries.WaitFor(o.ctx, len(batch.Entries))
		}
		if err == nil {
			err = o.handle(s, m)
		}
		if err != nil {
			return err
		}
	}
	return o.ctx.Err()
}

// request has the loop run a session's event. A stranger's waits for that, so connections take turns, and none can fill
// the queue.
func (o *Operator) request(s *session, queue chan func(), event func()) {
	if s.Trusted() || s.seat >= 0 {
		o.post(queue, event)
		return
	}
	done := make(chan struct{})
	o.post(queue, func() { event(); close(done) })
	select {
	case <-done:
	case <-o.ctx.Done():
	}
}

// receive runs in the loop. A record from a peer must not overtake the clients' that came before it, or a liar's copy of a
// claim could win by the peers' priority alone.
func (o *Operator) receive(s *session, m wire.Message) {
	if d, ok := m.(*wire.Dossier); ok && len(d.Records) > 0 {
		for range len(o.writes) {
			o.run(<-o.writes)
		}
	}
	if o.verifier.Roster().Operators[s.seat].Key == s.Remote().Key {
		o.node.Receive(s.seat, m)
	}
}

// handle runs in the connection's own goroutine, and does there all that it can.
func (o *Operator) handle(s *session, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Submit:
		o.submit(s, m)
	case *wire.Watch:
		if s.Lookups.Take(watchCost * len(m.Slots)) {
			o.request(s, o.requests, func() {
				for _, id := range m.Slots {
					o.node.Watch(s, id)
				}
			})
		}
	case *wire.Peek:
		if s.Lookups.Take(watchCost) {
			o.request(s, o.requests, func() { o.node.Peek(s, m) })
		} else {
			s.Send(&wire.Refusal{ID: m.ID, Reason: wire.Overloaded, RetryMS: 200})
		}
	case *wire.Question:
		o.answer(s, m)
	case *wire.GetStatus:
		status := o.Status()
		status.ID = m.ID
		s.Send(&status)
	case *wire.GetEvidence:
		s.Send(&wire.Evidence{ID: m.ID, Cases: o.snapshot.Load().evidence})
	case *wire.Rosters:
		return o.verifier.Follow(m.Changes...)
	default:
		if o.reads.Handle(s.Conn, s.Source, m) || s.seat < 0 {
			return nil
		}
		if _, batch := m.(*wire.Batch); batch && o.snapshot.Load().ignored.Has(s.seat) {
			return nil
		}
		verified, err := o.node.Verify(s.seat, m)
		if err == nil && verified != nil {
			o.post(o.urgent, func() { o.receive(s, verified) })
		}
		return err
	}
	return nil
}

func (o *Operator) answer(s *session, q *wire.Question) {
	refusal := &wire.Refusal{ID: q.ID, Reason: wire.Overloaded, RetryMS: 200}
	if s.Lookups.Take(q.Names()) {
		if statement := o.node.Statement(&q.Question); statement != nil {
			o.asked.Add(uint64(q.Names()))
			s.Send(&wire.Statement{ID: q.ID, Statement: *statement})
			return
		}
		refusal.Reason = wire.NotReady
	}
	s.Send(refusal)
}

func (o *Operator) submit(s *session, m *wire.Submit) {
	records := make([]*record.Record, 0, len(m.Records))
	for _, raw := range m.Records {
		r, err := record.Parse(bytes.Clone(raw)) // a record that is kept must not keep its whole message
		switch {
		case err != nil:
			s.Send(node.Refusal(record.Sum(raw), wire.ReasonFor(err)))
		case r.Slot().Name.Shard(o.verifier.Shards()) != o.cfg.Shard:
			s.Send(node.Refusal(r.Digest(), wire.WrongShard))
		case r.Name == record.RosterName && r.Version == 1:
			s.Send(node.Refusal(r.Digest(), wire.BadRoster))
		case r.Version == 1 && !s.Claims.Take(1) || r.Version > 1 && !s.Updates.Take(1):
			s.Send(node.Refusal(r.Digest(), wire.Overloaded))
		default:
			records = append(records, r)
		}
	}
	s.Requests.Charge(len(m.Records) - len(records)) // each refusal is as much work as a message
	if len(records) > 0 {
		o.request(s, o.writes, func() {
			o.ledger.Warm(records)
			for _, r := range records {
				o.node.Submit(s, r)
			}
		})
	}
}
