package operator

import (
	"bytes"
	"math/rand/v2"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// watchCost is how many lookups a watched slot, or a peek, counts as: it takes the node's own time, and may take a read from disk.
const watchCost = 8

// request has the loop run a session's event. A session may have only a few events waiting, and is not read meanwhile, so
// connections take turns and none can fill a queue.
func (o *Operator) request(s *session, queue chan func(), event func()) {
	select {
	case s.waiting <- struct{}{}:
		o.post(queue, func() {
			event()
			<-s.waiting
		})
	case <-o.ctx.Done():
	}
}

// handle runs in the connection's own goroutine, and does there all that it can.
func (o *Operator) handle(s *session, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Submit:
		o.submit(s, m)
	case *wire.Notify:
		o.notify(s, m)
	case *wire.Watch:
		if s.Lookups.Take(watchCost * len(m.Slots)) {
			o.request(s, o.requests, func() {
				for _, id := range m.Slots {
					o.node.Desk().Watch(s, id)
				}
			})
		}
	case *wire.Peek:
		if s.Lookups.Take(watchCost) {
			o.request(s, o.requests, func() { o.node.Desk().Peek(s, m) })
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
		if !o.reads.Handle(s.Conn, s.allowance, m) && s.seat >= 0 {
			return o.handlePeer(s, m)
		}
	}
	return nil
}

// handlePeer verifies what another operator says, no faster than its budget allows, and passes it to the loop.
func (o *Operator) handlePeer(s *session, m wire.Message) error {
	budget := s.work.of(wire.ChannelOf(m), o.verifier.Roster().Rules)
	if err := budget.WaitFor(o.ctx, work(m)); err != nil {
		return err
	}
	verified, err := o.node.Verify(s.seat, m)
	if err != nil || verified == nil {
		return err
	}
	o.request(s, o.urgent, func() {
		if o.verifier.Roster().Operators[s.seat].Key == s.Remote().Key {
			o.node.Receive(s.seat, verified)
		}
	})
	return nil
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

// refusal refuses a record or a notice at a glance. Clients that are over their limits are told different times, or they would
// all be back at once.
func refusal(digest record.Digest, reason wire.Reason) *wire.Refusal {
	m := &wire.Refusal{Record: digest, Reason: reason}
	if reason.Temporary() {
		m.RetryMS = 400 + rand.IntN(400)
	}
	return m
}

// notify passes a client's notices to the loop, or refuses them all.
func (o *Operator) notify(s *session, m *wire.Notify) {
	if !s.Notices.Take(len(m.Notices)) {
		for _, notice := range m.Notices {
			s.Send(refusal(notice, wire.Overloaded))
		}
		s.Requests.Charge(len(m.Notices)) // each refusal is as much work as a message
		return
	}
	o.request(s, o.writes, func() {
		desk := o.node.Desk()
		for _, notice := range m.Notices {
			desk.Notify(s, notice)
		}
	})
}

// submit refuses what can be refused at a glance, and passes the rest to the loop.
func (o *Operator) submit(s *session, m *wire.Submit) {
	records := make([]*record.Record, 0, len(m.Records))
	for _, raw := range m.Records {
		r, err := record.Parse(bytes.Clone(raw)) // a record that is kept must not keep its whole message
		switch {
		case err != nil:
			s.Send(refusal(record.Sum(raw), wire.ReasonFor(err)))
		case r.Slot().Name.Shard(o.verifier.Shards()) != o.cfg.Shard:
			s.Send(refusal(r.Digest(), wire.WrongShard))
		case r.Name == record.RosterName && r.Version == 1:
			s.Send(refusal(r.Digest(), wire.BadRoster))
		case r.Version == 1 && !s.Claims.Take(1) || r.Version > 1 && !s.Updates.Take(1):
			s.Send(refusal(r.Digest(), wire.Overloaded))
		default:
			records = append(records, r)
		}
	}
	s.Requests.Charge(len(m.Records) - len(records)) // each refusal is as much work as a message
	if len(records) > 0 {
		o.request(s, o.writes, func() {
			for _, r := range records {
				o.node.Desk().Submit(s, r, m.First)
			}
		})
	}
}
