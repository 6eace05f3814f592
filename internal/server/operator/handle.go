package operator

import (
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/front"
	"github.com/ark-registry/ark/record"
)

var errNotOurs = errors.New("only this seat's own mirrors may relay")

// watchCost is how many lookups a watched slot, or a peek, counts as: it takes the node's own time, and may take a read from disk.
const watchCost = 8

// request has the loop run a session's event. A session may have only a few events waiting, and is not read meanwhile, so
// connections take turns and none can fill a queue.
func (o *Operator) request(s *session, p party, items int, event func()) {
	select {
	case s.waiting <- struct{}{}:
		o.agenda.add(p, s.sender(), items, func() {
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
		o.write(s, len(m.Records), o.submit(s, s.allowance, m))
	case *wire.Notify:
		o.write(s, len(m.Notices), o.notify(s, s.allowance, m))
	case *wire.Revealed:
		o.write(s, len(m.Names), o.flag(s, s.allowance, m))
	case *wire.Relay:
		if !s.own {
			return errNotOurs
		}
		o.relay(s, m)
	case *wire.Watch:
		o.watch(s, m)
	case *wire.Peek:
		if s.Lookups.Take(watchCost) {
			o.request(s, s.asking(), watchCost, func() { o.node.Desk().Peek(s, m) })
		} else {
			s.Send(&wire.Refusal{ID: m.ID, Reason: wire.Overloaded, RetryMS: 200})
		}
	case *wire.Question:
		o.question(s, m)
	case *wire.GetStatus:
		o.status(s, m)
	case *wire.GetEvidence:
		s.Send(o.evidence(m))
	case *wire.GetWarrants:
		warrants := o.mirrors.warrants()
		s.Requests.Charge(len(warrants))
		s.Send(&wire.Warrants{ID: m.ID, Warrants: warrants})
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
	began := time.Now()
	verified, err := o.node.Verify(s.seat, m)
	spent := min(int(time.Since(began).Microseconds()), verifying(m)) + hearing(m)
	budget := s.work.of(wire.ChannelOf(m), o.verifier.Roster().Rules)
	began = time.Now()
	err = errors.Join(err, budget.WaitFor(o.ctx, spent))
	o.throttled[wire.ChannelOf(m)].Add(int64(time.Since(began).Truncate(time.Millisecond)))
	if err != nil || verified == nil {
		return err
	}
	o.request(s, s.party, 1, func() {
		if o.verifier.Roster().Operators[s.seat].Key != s.Remote().Key {
			return
		}
		began := time.Now()
		o.node.Receive(s.seat, verified)
		budget.Charge(max(0, min(int(time.Since(began).Microseconds()), dearest*hearing(m))-hearing(m)))
	})
	return nil
}

// status answers a request for it. A ping waits behind its source's writes: a claimant takes the answer to mean that its notices have
// been dealt with, and an operator that is seconds behind must not seem prompt.
func (o *Operator) status(s *session, m *wire.GetStatus) {
	if !m.Ping {
		status := o.Status()
		status.ID = m.ID
		s.Send(&status)
		return
	}
	pong := func() {
		status := o.snapshot.Load().status
		status.ID, status.Checkpoint = m.ID, nil
		s.Send(&status)
	}
	if len(s.waiting) == 0 {
		pong()
	} else {
		o.request(s, s.party, 1, pong)
	}
}

func (o *Operator) evidence(m *wire.GetEvidence) *wire.Evidence {
	return &wire.Evidence{ID: m.ID, Cases: o.snapshot.Load().evidence}
}

// watch has the loop send a mirror the certificates that it lacks. It never waits for the loop, since the questions that follow
// on the connection would wait too. A watch that finds no room is dropped.
func (o *Operator) watch(s *session, m *wire.Watch) {
	if !s.Lookups.Take(watchCost*len(m.Slots)) || !s.watches.Take(1+len(m.Slots)) {
		return
	}
	// A slot that is in the ledger draws a read of the disk, and a reply of a hundred times the request's size.
	const proofCost = 24
	m.Slots = slices.DeleteFunc(m.Slots, func(id record.Slot) bool {
		return id.Version <= o.ledger.Newest(id.Name).Slot.Version && !s.watches.Take(proofCost)
	})
	o.agenda.offer(s.asking(), s.sender(), len(m.Slots), func() {
		for _, id := range m.Slots {
			o.node.Desk().Watch(s, id)
		}
	})
}

// write has the loop run what submit, notify or flag has left for it, which may be nil.
func (o *Operator) write(s *session, items int, event func()) {
	if event != nil {
		o.request(s, s.party, items, event)
	}
}

// notify returns the event that gives a client's notices to the desk, or else refuses them all.
func (o *Operator) notify(c desk.Client, source *admit.Source, m *wire.Notify) (event func()) {
	if !source.Notices.Take(len(m.Notices)) {
		front.Refuse(c, source, m, wire.Overloaded)
		return nil
	}
	return func() {
		for _, notice := range m.Notices {
			o.node.Desk().Notify(c, notice)
		}
	}
}

// flag returns the event that gives the desk the names that a client has revealed elsewhere, or nil if its budget has no room.
func (o *Operator) flag(c desk.Client, source *admit.Source, m *wire.Revealed) (event func()) {
	paid := source.Notices.Take(len(m.Names))
	if !paid {
		return nil
	}
	return func() {
		for _, name := range m.Names {
			o.node.Desk().Flag(c, name)
		}
	}
}

// submit refuses what can be refused at a glance, and returns the event that gives the rest to the desk, if there is any.
func (o *Operator) submit(c desk.Client, source *admit.Source, m *wire.Submit) (event func()) {
	records := front.Shard{Number: o.cfg.Shard, Of: o.verifier.Shards()}.Screen(c, source, m)
	if len(records) == 0 {
		return nil
	}
	return func() {
		o.node.Desk().Warm(records)
		for _, r := range records {
			o.node.Desk().Submit(c, r, m.First)
		}
	}
}
