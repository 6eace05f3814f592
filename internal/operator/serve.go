package operator

import (
	"bytes"
	"net"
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

// watchCost is how many lookups a watched slot counts as: it takes the node's own time, and may take a read from disk.
const watchCost = 8

// A session is an accepted connection.
type session struct {
	transport.Conn
	*admit.Source
	seat int // if it is from an operator, or -1
}

// A peerBudget is a seat's, however many connections it makes. A liar is held to it as any client is.
type peerBudget struct {
	source  *admit.Source
	entries admit.Budget
}

func (o *Operator) serve() {
	acceptor := transport.NewAcceptor(o.verifier.ID(), o.cfg.Key, []int{o.cfg.Shard}, func(r transport.Remote) transport.Limits {
		if _, ok := o.verifier.Roster().Seat(r.Key); ok {
			return transport.Generous
		}
		return transport.Limits{Message: 1 << 20, Queue: 16 << 20, Idle: time.Minute}
	})
	budgets := make([]peerBudget, o.verifier.Size())
	for seat := range budgets {
		budgets[seat] = peerBudget{&admit.Source{
			Requests: admit.NewBudget(peerMessages), Lookups: admit.NewBudget(peerLookups),
			Claims: admit.NewBudget(o.cfg.Limits.Claims), Updates: admit.NewBudget(o.cfg.Limits.Updates),
		}, admit.NewBudget(peerEntries)}
	}
	admit.NewGate(o.cfg.Limits).Serve(o.ctx, o.cfg.Listener, func(raw net.Conn, source *admit.Source) {
		conn, err := acceptor.Accept(o.ctx, raw)
		if err != nil {
			return
		}
		s := &session{Conn: o.cfg.Wrap(conn), Source: source}
		defer s.Close()
		o.accepted.Store(s, nil)
		defer o.accepted.Delete(s)
		defer o.reads.Forget(s.Conn)
		if s.seat, _ = o.verifier.Roster().Seat(conn.Remote().Key); s.seat >= 0 {
			s.Source = budgets[s.seat].source
		} else if changes := o.verifier.Changes(1); len(changes) > 0 {
			s.Send(&wire.Rosters{Changes: changes})
		}
		for s.Requests.Wait(o.ctx) == nil {
			m, err := s.Recv()
			if batch, ok := m.(*wire.Batch); ok && s.seat >= 0 {
				err = budgets[s.seat].entries.WaitFor(o.ctx, len(batch.Entries))
			}
			if err == nil {
				err = o.handle(s, m)
			}
			if err != nil {
				o.cfg.Log.Debug("connection ended", "from", conn.Remote().Addr, "seat", s.seat, "err", err)
				return
			}
		}
	})
}

// handle runs in the connection's own goroutine, and does there all that it can.
func (o *Operator) handle(s *session, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Submit:
		o.submit(s, m)
	case *wire.Watch:
		if s.Lookups.Take(watchCost * len(m.Slots)) {
			o.post(o.requests, func() {
				for _, id := range m.Slots {
					o.node.Watch(s, id)
				}
			})
		}
	case *wire.Peek:
		o.post(o.requests, func() { o.node.Peek(s, m) })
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
		verified, err := o.node.Verify(s.seat, m)
		if err == nil && verified != nil {
			o.post(o.urgent, func() {
				if o.verifier.Roster().Operators[s.seat].Key == s.Remote().Key {
					o.node.Receive(s.seat, verified)
				}
			})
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
	if len(records) == 0 {
		return
	}
	select {
	case o.requests <- func() {
		for _, r := range records {
			o.node.Submit(s, r)
		}
	}:
	default:
		for _, r := range records {
			s.Send(node.Refusal(r.Digest(), wire.Overloaded))
		}
	}
}
