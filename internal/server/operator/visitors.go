package operator

import (
	"net"
	"sync"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A visitor is a stranger whose connection the porter holds. It has a goroutine only while one of its requests is being
// handled, since the garbage collector must scan every goroutine's stack.
type visitor struct {
	uplink  *session
	number  uint64 // the number by which the porter knows it
	remote  transport.Remote
	session *session

	mu       sync.Mutex
	requests []*wire.Relay // of which the first is being handled; the porter bounds them
}

// serveUplink acts on what the porter passes on, until that connection ends. Writes come just as from a relay.
func (d *door) serveUplink(uplink transport.Conn) error {
	s := &session{Conn: uplink, socket: uplink, ctx: d.ctx, seat: -1, own: true, party: ownMirrors, allowance: admit.Unlimited(), waiting: make(turns, relayEvents)}
	visitors := map[uint64]*visitor{}
	defer func() {
		for _, v := range visitors {
			d.enqueue(v, &wire.Relay{Message: &wire.Enclosed{}})
		}
	}()
	for {
		m, err := uplink.Recv()
		if err != nil {
			return err
		}
		request, enclosed := enclosedIn(m)
		if enclosed == nil {
			if err := d.handle(s, m, 0); err != nil {
				return err
			}
			continue
		}
		v := visitors[request.Client]
		if v == nil {
			v = d.newVisitor(s, request, enclosed.Caller)
			visitors[request.Client] = v
		}
		if d.enqueue(v, request); enclosed.IsEnd() {
			delete(visitors, request.Client)
		}
	}
}

func enclosedIn(m wire.Message) (request *wire.Relay, enclosed *wire.Enclosed) {
	if request, _ = m.(*wire.Relay); request != nil {
		enclosed, _ = request.Message.(*wire.Enclosed)
	}
	return request, enclosed
}

// newVisitor takes a client's first request, and its key if it has shown one.
func (d *door) newVisitor(uplink *session, first *wire.Relay, caller *wire.Caller) *visitor {
	v := &visitor{uplink: uplink, number: first.Client}
	if caller != nil {
		v.remote.Key, v.remote.Warrant = caller.Key, caller.Warrant
	}
	source := d.gate.Hold(first.Source)
	v.session = &session{Conn: v, socket: v, ctx: d.ctx, seat: -1, allowance: source, party: writers, waiting: source.Turns, watches: d.watches}
	d.accepted.Store(v.session, nil)
	return v
}

func (d *door) enqueue(v *visitor, request *wire.Relay) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.requests = append(v.requests, request); len(v.requests) == 1 {
		d.workers.Go(func() { d.attend(v, request) })
	}
}

// attend handles a visitor's requests in order, until it has no more.
func (d *door) attend(v *visitor, request *wire.Relay) {
	for request != nil {
		if err := d.handleEnclosed(v, request.Message.(*wire.Enclosed)); err != nil {
			v.Close()
		}
		v.uplink.Send(&wire.Taken{Number: request.Number})
		request = v.next()
	}
}

// next drops the request that has been handled, and returns the one after it, or nil.
func (v *visitor) next() *wire.Relay {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.requests[0], v.requests = nil, v.requests[1:]
	if len(v.requests) == 0 {
		return nil
	}
	return v.requests[0]
}

func (d *door) handleEnclosed(v *visitor, enclosed *wire.Enclosed) error {
	s := v.session
	switch {
	case enclosed.IsEnd():
		d.accepted.Delete(s)
		d.reads.Forget(v)
		d.gate.Release(s.allowance)
		return nil
	case enclosed.Caller != nil:
		return d.judge(v)
	}
	if err := s.Requests.Wait(d.ctx); err != nil {
		return err
	}
	admit.GiveWay(len(enclosed.Body))
	d.awaitRoom(v.uplink)
	m, err := wire.Decode(enclosed.Body)
	if err != nil {
		return err
	}
	return d.handle(s, m, 0)
}

// judge lets a visitor that has shown a key stay, if it is a stranger. A peer, a certified mirror or a sponsor is hung
// up on, and its next call will not go to the porter.
func (d *door) judge(v *visitor) error {
	if party := d.exemptParty(v.remote); party != nil {
		d.gate.Favour(party, v.session.allowance)
		return net.ErrClosed
	}
	v.send(&wire.Enclosed{Caller: &wire.Caller{}})
	d.tellOfRosters(v.session)
	return nil
}

// exemptParty returns the peer, fleet or sponsor that a caller belongs to, or nil.
func (d *door) exemptParty(r transport.Remote) any {
	if seat, seated := d.node.Roster().Seat(r.Key); seated {
		return d.peers[seat]
	}
	if patron := d.patron(r); patron >= 0 {
		return d.fleetOf(r.Warrant, patron)
	}
	if sponsor := d.sponsors.listed(r.Key); sponsor != nil {
		return sponsor
	}
	return nil
}

func (v *visitor) send(m *wire.Enclosed) { v.uplink.Send(&wire.Relay{Client: v.number, Message: m}) }

// bodies are buffers for replies, which the uplink has copied by the time that Send returns.
var bodies = sync.Pool{New: func() any { return new([]byte) }}

// Send implements transport.Conn. If a reply cannot be encoded for the uplink, only this visitor's connection ends.
// Failing in the uplink itself would end every visitor's.
func (v *visitor) Send(m wire.Message) {
	body := bodies.Get().(*[]byte)
	defer bodies.Put(body)
	var err error
	if *body, err = wire.Append((*body)[:0], m); err != nil || len(*body) > wire.MaxEnclosed {
		v.Close()
		return
	}
	v.send(&wire.Enclosed{Body: *body})
}

// IsBackedUp is for transport.IsBackedUp.
func (v *visitor) IsBackedUp() bool { return relayed{mirror: v.uplink, number: v.number}.IsBackedUp() }

// Recv implements transport.Conn. Nobody calls it, since a visitor's requests come by the uplink.
func (v *visitor) Recv() (wire.Message, error) { return nil, net.ErrClosed }

// Close implements transport.Conn. The visitor is forgotten when the porter says that it has hung up.
func (v *visitor) Close() error {
	v.send(&wire.Enclosed{})
	return nil
}

// Remote implements transport.Conn.
func (v *visitor) Remote() transport.Remote { return v.remote }
