// Package relay lets a certified mirror stand in for its seat. It takes clients' notices and records, holds each source to its
// budgets, and passes them on to the seat's operator over one connection. The operator's replies go back the same way.
//
// A client counts on its notice unless it hears otherwise, so nothing is dropped in silence. What cannot be passed on is
// refused at once, and a notice that the operator is slow to take is refused then. If the connection to the operator breaks,
// so does that of every client who has written through it, just as if they had been connected to the operator themselves.
package relay

import (
	"context"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/front"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// NoticePatience is how long the operator has to take a notice, or a tenth of the rules' notice if that is longer. A refusal
	// must come well within what a client waits.
	NoticePatience = 150 * time.Millisecond
	// reviewEvery is how often that is checked, and pingEvery how often the operator is asked how it stands.
	reviewEvery, pingEvery = 25 * time.Millisecond, 250 * time.Millisecond
	// maxUntaken bounds what the operator has yet to take, in notices and small records, and so the queue on the way to it.
	maxUntaken = 16 << 10
	// unitBytes is how much of a record counts as one small one.
	unitBytes = 512
)

// Uplink holds the limits of the connection to the operator, which counts as dead after twenty pings with no reply.
var Uplink = transport.Limits{Message: wire.MaxMessage, Queue: 64 << 20, Idle: 20 * pingEvery}

// A Seat is a mirror's standing as one seat: its key, its warrant, and a Relay for each shard.
type Seat struct {
	Key     record.PrivateKey
	Warrant *warrant.Warrant
	Shards  []*Relay
}

// NewSeat returns a Seat whose relays refuse everything until they are given a connection.
func NewSeat(key record.PrivateKey, w *warrant.Warrant, shards int) *Seat {
	s := &Seat{Key: key, Warrant: w}
	for number := range shards {
		s.Shards = append(s.Shards, &Relay{
			shard:   front.Shard{Number: number, Of: shards},
			callers: map[uint64]*Caller{}, requests: map[uint64]*request{}, shares: map[*admit.Source]int{},
		})
	}
	return s
}

// A Relay passes on the writes of one shard.
type Relay struct {
	shard front.Shard

	mu       sync.Mutex
	uplink   transport.Conn // nil while there is none
	operator *wire.Status   // its last word on that connection, or nil
	numbered uint64         // the last number given to a caller or a request
	callers  map[uint64]*Caller
	requests map[uint64]*request   // that the operator has not taken
	shares   map[*admit.Source]int // their cost, for each source
	cost     int                   // their cost in all
}

type request struct {
	caller *Caller
	cost   int
	sent   time.Time
	notify *wire.Notify // nil unless it gives notices, and they have not been refused
}

// A Client is a connection, or what stands for one. Its methods must not block.
type Client interface {
	Send(wire.Message)
	Close() error
}

// A Caller is a Client as a Relay knows it.
type Caller struct {
	relay  *Relay
	client Client
	source *admit.Source

	// The rest is guarded by the Relay.
	number  uint64 // 0 until something of it has been passed on
	untaken int    // its requests on their way to the operator
}

// Join returns a Caller, which must Leave when its client has gone.
func (r *Relay) Join(client Client, source *admit.Source) *Caller {
	return &Caller{relay: r, client: client, source: source}
}

// Taken reports whether the operator has taken all that was passed on for the caller, and is still connected.
func (c *Caller) Taken() bool {
	c.relay.mu.Lock()
	defer c.relay.mu.Unlock()
	return c.untaken == 0 && c.relay.callers[c.number] == c
}

// Leave stops the replies.
func (c *Caller) Leave() {
	c.relay.mu.Lock()
	defer c.relay.mu.Unlock()
	delete(c.relay.callers, c.number)
}

// Handle passes m on or refuses it if it is for the operator, and reports whether it was.
func (c *Caller) Handle(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Notify:
		paid := c.source.Notices.Take(len(m.Notices))
		if paid {
			c.pass(m, 1+len(m.Notices))
		} else {
			front.Refuse(c.client, c.source, m, wire.Overloaded)
		}
	case *wire.Revealed:
		paid := c.source.Notices.Take(len(m.Names))
		if paid {
			c.pass(m, 1+len(m.Names))
		}
	case *wire.Submit:
		screened, cost := &wire.Submit{First: m.First}, 0
		for _, r := range c.relay.shard.Screen(c.client, c.source, m) {
			screened.Records = append(screened.Records, r.Bytes())
			cost += 1 + len(r.Bytes())/unitBytes
		}
		if cost > 0 {
			c.pass(screened, cost)
		}
	case *wire.GetEvidence, *wire.GetWarrants:
		const cost = 100 // the reply may be large
		c.source.Requests.Charge(cost)
		c.pass(m, cost)
	default:
		return false
	}
	return true
}

func (c *Caller) pass(m wire.Message, cost int) {
	if reason, sent := c.relay.send(c, m, cost); !sent {
		front.Refuse(c.client, c.source, m, reason)
	}
}

// send puts a request on the uplink. No source may have more of maxUntaken than is left for the others.
func (r *Relay) send(c *Caller, m wire.Message, cost int) (_ wire.Reason, sent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	own := r.shares[c.source] + cost
	switch {
	case r.operator == nil:
		return wire.NotReady, false
	case r.cost+cost+own > maxUntaken:
		return wire.Overloaded, false
	}
	r.numbered++
	if c.number == 0 {
		c.number = r.numbered
	}
	c.untaken++
	notify, _ := m.(*wire.Notify)
	r.callers[c.number], r.requests[r.numbered] = c, &request{c, cost, time.Now(), notify}
	r.shares[c.source], r.cost = own, r.cost+cost
	r.uplink.Send(&wire.Relay{Client: c.number, Source: c.source.ID, Number: r.numbered, Message: m})
	return 0, true
}

// Tell passes on changes to the roster, which the mirror must have verified.
func (r *Relay) Tell(m *wire.Rosters) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.uplink != nil {
		r.uplink.Send(m)
	}
}

// Operator returns the operator's latest account of itself, or nil while it cannot be reached. It must not be modified.
func (r *Relay) Operator() *wire.Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.operator
}

// Serve relays over a connection to the operator until that fails. It calls current for the newest roster.
func (r *Relay) Serve(ctx context.Context, uplink transport.Conn, current func() *roster.Roster) {
	r.mu.Lock()
	r.uplink = uplink
	r.mu.Unlock()
	defer r.hangUp()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go r.supervise(ctx, uplink, current)
	for {
		m, err := uplink.Recv()
		if err != nil {
			return
		}
		switch m := m.(type) {
		case *wire.Status:
			r.mu.Lock()
			r.operator = m
			r.mu.Unlock()
		case *wire.Taken:
			r.taken(m.Number)
		case *wire.Relay:
			r.reply(m)
		}
	}
}

func (r *Relay) supervise(ctx context.Context, uplink transport.Conn, current func() *roster.Roster) {
	ticker := time.NewTicker(reviewEvery)
	defer ticker.Stop()
	for pinged := (time.Time{}); ; {
		if time.Since(pinged) >= pingEvery {
			pinged = time.Now()
			uplink.Send(&wire.GetStatus{})
		}
		for _, late := range r.overdue(max(NoticePatience, current().Rules.Notice()/10)) {
			front.Refuse(late.caller.client, late.caller.source, late.notify, wire.NotReady)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// overdue returns the notices that the operator has been too slow to take, each once. They still count towards maxUntaken.
func (r *Relay) overdue(patience time.Duration) (late []request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for _, q := range r.requests {
		if q.notify != nil && now.Sub(q.sent) > patience {
			late = append(late, *q)
			q.notify = nil
		}
	}
	return late
}

func (r *Relay) taken(number uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.requests[number]
	if q == nil {
		return
	}
	delete(r.requests, number)
	q.caller.untaken--
	r.cost -= q.cost
	r.shares[q.caller.source] -= q.cost
	if r.shares[q.caller.source] == 0 {
		delete(r.shares, q.caller.source)
	}
}

// reply hands the operator's reply to its client, and charges the source for what only the reply reveals.
func (r *Relay) reply(m *wire.Relay) {
	r.mu.Lock()
	c := r.callers[m.Client]
	r.mu.Unlock()
	if c == nil {
		return
	}
	switch m := m.Message.(type) {
	case *wire.Refusal:
		if !m.Reason.Temporary() {
			c.source.Forged()
		}
	case *wire.Outcome: // a small claim of a name that is taken can fetch a large record
		c.source.Writes(m.Slot.Version).Charge(len(m.Certified.Record.Bytes()) / (2 * unitBytes))
	}
	c.client.Send(m.Message)
}

// hangUp closes the connection of everyone who has written through an uplink that is gone.
func (r *Relay) hangUp() {
	r.mu.Lock()
	callers := r.callers
	r.uplink, r.operator, r.callers, r.cost = nil, nil, map[uint64]*Caller{}, 0
	clear(r.requests)
	clear(r.shares)
	r.mu.Unlock()
	for _, c := range callers {
		c.client.Close()
	}
}
