// Package relay lets a certified mirror stand in for its seat. It takes clients' writes, holds each source to its budgets, and
// passes them on to the seat's operator over one connection. The operator's replies go back the same way.
//
// A client that hears nothing waits before it turns to another seat, so nothing is dropped in silence. What cannot be passed on
// is refused at once. If the connection to the operator breaks, so does that of every client who has written through it, just
// as if they had been connected to the operator themselves.
package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/front"
	"github.com/ark-registry/ark/record"
)

const (
	// pingEvery is how often the operator is asked how it stands.
	pingEvery = 250 * time.Millisecond
	// maxUntaken bounds what the operator has yet to take, in small writes, and so the queue on the way to it.
	maxUntaken = 16 << 10
)

// Uplink holds the limits of the connection to the operator, which counts as dead after twenty pings with no reply.
var Uplink = transport.Limits{Message: wire.MaxMessage, Queue: 64 << 20, Idle: 20 * pingEvery, Gather: 4 * time.Millisecond}

// New returns a Relay for an operator's own porter, which needs no warrant.
func New(shard front.Shard) *Relay {
	return &Relay{shard: shard, callers: map[uint64]*Caller{}, requests: map[uint64]*request{}, shares: map[*admit.Source]int{}, stalled: map[*Caller]bool{}}
}

// A Relay passes on the writes of one shard.
type Relay struct {
	key   *record.PublicKey // the key in its warrant, or nil if it needs none
	shard front.Shard

	mu       sync.Mutex
	uplink   transport.Conn // nil while there is none
	operator *wire.Status   // the operator's last Status on that connection, or nil
	numbered uint64         // the last number given to a caller or a request
	callers  map[uint64]*Caller
	requests map[uint64]*request   // those that the operator has yet to take
	shares   map[*admit.Source]int // their cost, for each source
	cost     int                   // their cost in all

	stalled       map[*Caller]bool // those whose outcomes the operator has been told to hold
	watchesStalls bool             // endStalls is due to be called
}

type request struct {
	source *admit.Source
	cost   int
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
	bill   front.Bill
	// abridger is nil unless the client has asked for one. Only the goroutine that reads the uplink uses it.
	abridger atomic.Pointer[wire.Abridger]

	// The rest is guarded by the Relay.
	number     uint64 // 0 until something of it has been passed on
	unanswered int    // how many of its writes have been passed on and have no reply
	gone       bool
}

// Join returns a Caller, which must Leave when its client has gone.
func (r *Relay) Join(client Client, source *admit.Source) *Caller {
	return &Caller{relay: r, client: client, source: source}
}

// JoinForRequest is Join for a client that is one HTTP request, and not a connection.
func (r *Relay) JoinForRequest(client Client, source *admit.Source) *Caller {
	return &Caller{relay: r, client: client, source: source, bill: front.Bill{NoHandshake: true}}
}

// Leave stops the replies to a caller. Its source is still charged for them, or a forger could avoid its fine by
// hanging up.
func (c *Caller) Leave() {
	c.relay.mu.Lock()
	defer c.relay.mu.Unlock()
	c.gone = true
	c.forgetIfDone()
}

func (c *Caller) forgetIfDone() {
	if c.gone && c.unanswered <= 0 {
		delete(c.relay.callers, c.number)
	}
}

// Handle passes m on or refuses it if it is for the operator, and reports whether it was.
func (c *Caller) Handle(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Submit:
		envelopes, updates := c.relay.shard.Screen(c.client, c.source, m)
		screened, cost := &wire.Submit{Hedge: m.Hedge, Holders: m.Holders, Patient: m.Patient, Overdue: m.Overdue}, 0
		for _, e := range envelopes {
			screened.Envelopes = append(screened.Envelopes, e)
			cost += 1 + len(e)/front.WriteBytes
		}
		for _, r := range updates {
			screened.Updates = append(screened.Updates, r.Bytes())
			cost += 1 + len(r.Bytes())/front.WriteBytes
		}
		if cost > 0 {
			c.bill.Add(screened)
			c.pass(screened, cost)
		}
	case *wire.Abridge:
		c.abridger.Store(new(wire.Abridger))
	case *wire.GetEvidence, *wire.GetWarrants:
		const cost = 100 // the reply may be large
		c.source.Requests.Charge(cost)
		c.pass(m, cost)
	default:
		return false
	}
	return true
}

// Forward passes on a message for the operator to answer, and reports whether there was room for a request of its cost.
// There always is if cost is 0.
func (c *Caller) Forward(m *wire.Enclosed, cost int) (sent bool) {
	_, sent = c.relay.send(c, m, cost)
	return sent
}

func (c *Caller) pass(m wire.Message, cost int) {
	if reason, sent := c.relay.send(c, m, cost); !sent {
		front.Refuse(c.client, c.source, m, reason)
	}
}

// send puts a request on the uplink. No source may use more of maxUntaken than is left for all the others.
func (r *Relay) send(c *Caller, m wire.Message, cost int) (_ wire.Reason, sent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	own := r.shares[c.source] + cost
	switch {
	case r.operator == nil:
		return wire.NotReady, false
	case cost > 0 && r.cost+cost+own > maxUntaken:
		return wire.Overloaded, false
	}
	r.numbered++
	if c.number == 0 {
		c.number = r.numbered
	}
	if writes, ok := m.(*wire.Submit); ok {
		c.unanswered += len(writes.Envelopes) + len(writes.Updates)
	}
	r.callers[c.number], r.requests[r.numbered] = c, &request{c.source, cost}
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

// Serve relays over a connection to the operator until that fails. It also returns, with true, if the operator does not
// count this mirror among its own. That has to be checked, since the operator would still answer pings, as it does any
// stranger's, and hang up at the first write.
func (r *Relay) Serve(ctx context.Context, uplink transport.Conn) (disowned bool) {
	r.mu.Lock()
	r.uplink = uplink
	r.mu.Unlock()
	defer r.hangUp()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var abridger wire.Abridger
	uplink.Send(&wire.Abridge{})
	if r.key != nil {
		uplink.Send(&wire.GetWarrants{})
	}
	go ping(ctx, uplink)
	for {
		m, err := uplink.Recv()
		if err != nil {
			return false
		}
		switch m := m.(type) {
		case *wire.Warrants:
			if r.key != nil && len(m.Warrants) < wire.MaxWarrants && !slices.ContainsFunc(m.Warrants, func(w *warrant.Warrant) bool { return w.Mirror == *r.key }) {
				return true
			}
		case *wire.Status:
			r.mu.Lock()
			r.operator = m
			r.mu.Unlock()
		case *wire.Taken:
			r.taken(m.Number)
		case *wire.Relay:
			r.reply(m.Client, abridger.Restore(m.Message))
		}
	}
}

func ping(ctx context.Context, uplink transport.Conn) {
	for ticks := time.Tick(pingEvery); ; {
		uplink.Send(&wire.GetStatus{Ping: true})
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (r *Relay) taken(number uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.requests[number]
	if q == nil {
		return
	}
	delete(r.requests, number)
	r.cost -= q.cost
	r.shares[q.source] -= q.cost
	if r.shares[q.source] == 0 {
		delete(r.shares, q.source)
	}
}

// reply hands the operator's reply to its client, and charges the source for what only the reply reveals.
func (r *Relay) reply(caller uint64, m wire.Message) {
	r.mu.Lock()
	c := r.callers[caller]
	if c == nil {
		r.mu.Unlock()
		return
	}
	switch m.(type) {
	case *wire.Refusal, *wire.Outcome: // The operator gives each write one of these.
		c.unanswered--
		c.forgetIfDone()
	}
	gone := c.gone
	r.mu.Unlock()
	c.bill.Charge(c.source, m)
	if !gone {
		c.client.Send(c.abridger.Load().Abridge(m))
		r.noteStall(c)
	}
}

// hangUp closes the connection of everyone who has written through an uplink that is gone.
func (r *Relay) hangUp() {
	r.mu.Lock()
	callers := r.callers
	r.uplink, r.operator, r.callers, r.cost = nil, nil, map[uint64]*Caller{}, 0
	clear(r.requests)
	clear(r.shares)
	clear(r.stalled)
	r.mu.Unlock()
	for _, c := range callers {
		c.client.Close()
	}
}
