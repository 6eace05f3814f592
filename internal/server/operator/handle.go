package operator

import (
	"bytes"

	"github.com/ark-registry/ark/internal/core/node"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// watchCost is how many lookups a watched slot, or a peek, counts as: it takes the node's own time, and may take a read from disk.
const watchCost = 8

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
		if !o.reads.Handle(s.Conn, s.Source, m) && s.seat >= 0 {
			return o.handlePeer(s, m)
		}
	}
	return nil
}

// handlePeer verifies what another operator says, and passes it to the loop.
func (o *Operator) handlePeer(s *session, m wire.Message) error {
	if _, batch := m.(*wire.Batch); batch && o.snapshot.Load().dispensable.Has(s.seat) {
		return nil
	}
	verified, err := o.node.Verify(s.seat, m)
	if err == nil && verified != nil {
		o.post(o.urgent, func() { o.receive(s, verified) })
	}
	return err
}

// answer signs a statement for a mirror, without troubling the loop.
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

// submit refuses what can be refused at a glance, and passes the rest to the loop.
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
