package gang

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A conn is a connection of the honest operator or mirror inside a member.
type conn struct {
	transport.Conn
	member *Member
}

// Wrap puts the member in the middle of a connection. Every connection of the process must be wrapped.
func (m *Member) Wrap(inner transport.Conn) transport.Conn {
	if len(m.moves) == 0 {
		return m.liar.Wrap(inner)
	}
	return &conn{m.liar.Wrap(inner), m}
}

// seat returns the operator at the other end, if it is one.
func (c *conn) seat() (int, bool) { return c.member.verifier.Roster().Seat(c.Remote().Key) }

// fellow reports whether the other end is a liar's seat, the member's own included.
func (c *conn) fellow() bool {
	seat, ok := c.seat()
	return ok && !c.member.honest.Has(seat)
}

// honestBundle returns the bundle that an honest operator has just made, if that is what a message is.
func (c *conn) honestBundle(message wire.Message) *cert.Bundle {
	if b, ok := message.(*wire.Bundle); ok && b.Number != 0 && c.member.honest.Has(b.Seat) {
		return b.Bundle
	}
	return nil
}

func (c *conn) Send(message wire.Message) {
	m := c.member
	switch message := message.(type) {
	case *wire.Rosters:
		m.verifier.Follow(message.Changes...)
	case *wire.Pulse:
		if seat, ok := c.seat(); ok {
			m.links[seat].Store(c)
		}
	}
	for _, mv := range m.active() {
		message = mv.outgoing(c, message)
		if message == nil {
			return
		}
	}
	c.Conn.Send(message)
}

func (c *conn) Recv() (wire.Message, error) {
	for {
		message, err := c.Conn.Recv()
		if err != nil {
			return nil, err
		}
		kept := c.intercept(message)
		if !kept {
			return message, nil
		}
	}
}

// intercept shows the moves a message, and reports whether any of them keeps it from the honest code inside.
func (c *conn) intercept(message wire.Message) (kept bool) {
	m := c.member
	switch message := message.(type) {
	case *wire.Rosters:
		m.verifier.Follow(message.Changes...)
	case *wire.Submit:
		m.submitted(message)
	case *wire.Pulse:
		if h := m.farewell.Swap(nil); h != nil {
			message.Headers = append(message.Headers, h)
		}
	}
	for _, mv := range m.active() {
		kept = mv.incoming(c, message) || kept
	}
	return kept
}

func (m *Member) submitted(submit *wire.Submit) {
	moves := m.active()
	if len(moves) == 0 {
		return
	}
	for _, raw := range submit.Records {
		r, err := record.Parse(raw)
		if err != nil || !m.inShard(r.Name) {
			continue
		}
		for _, mv := range moves {
			mv.submitted(r, submit.First)
		}
	}
}
