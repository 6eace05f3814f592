package gang

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A conn is a connection of the honest operator or mirror inside a member.
type conn struct {
	transport.Conn
	member *Member
}

// Wrap puts the member in the middle of a connection. Every connection of the process must be wrapped.
func (m *Member) Wrap(inner transport.Conn) transport.Conn {
	if len(m.tactics) == 0 {
		return m.liar.Wrap(inner)
	}
	return &conn{m.liar.Wrap(inner), m}
}

// seat returns the operator at the other end, if it is one.
func (c *conn) seat() (int, bool) { return c.member.verifier.Roster().Seat(c.Remote().Key) }

func (c *conn) Send(message wire.Message) {
	m := c.member
	switch message := message.(type) {
	case *wire.Rosters:
		m.verifier.Follow(message.Changes...)
	case *wire.Batch:
		m.voice.follow(message.Header)
	case *wire.Pulse:
		if seat, ok := c.seat(); ok {
			m.links[seat].Store(c)
		}
	}
	for _, t := range m.active() {
		message = t.outgoing(c.Conn, message)
		if message == nil {
			return
		}
	}
	if message = m.consistent(message); message != nil {
		c.Conn.Send(message)
	}
}

// consistent returns what may leave of a message from the honest code inside, or nil. In a slot that the gang has taken,
// that code's own entries would be evidence.
func (m *Member) consistent(message wire.Message) wire.Message {
	switch message := message.(type) {
	case *wire.Batch:
		if m.voice.relay(message.Batch) {
			return nil
		}
	case *wire.Dossier:
		if m.voice.part(message.Slot) != nil {
			return nil
		}
	case *wire.Outcome:
		if m.voice.part(message.Slot) != nil {
			return nil
		}
	case *wire.Answer:
		taken := func(item cert.Item) bool {
			return item.Certificate != nil && m.voice.part(item.Certificate.Slot) != nil
		}
		if slices.ContainsFunc(message.Items, taken) {
			answer := *message
			answer.Items = slices.DeleteFunc(slices.Clone(message.Items), taken)
			return &answer
		}
	case *wire.Receipt:
		receipt := *message
		receipt.Endorsements = slices.DeleteFunc(slices.Clone(message.Endorsements), func(s cert.Signed) bool { return m.voice.part(s.Slot) != nil })
		return &receipt
	}
	return message
}

func (c *conn) Recv() (wire.Message, error) {
	message, err := c.Conn.Recv()
	if err != nil {
		return nil, err
	}
	m := c.member
	seat, isPeer := c.seat()
	switch message := message.(type) {
	case *wire.Rosters:
		m.verifier.Follow(message.Changes...)
	case *wire.Submit:
		return m.submitted(message), nil
	case *wire.Batch:
		if isPeer && m.honest.Has(seat) {
			m.overhear(seat, message.Entries)
		}
	case *wire.Dossier:
		if m.attacking.Load() && m.voice.secret(message.Slot) {
			message.Records = nil
		}
	case *wire.Want:
		if p := m.voice.part(message.Slot); isPeer && p != nil && p.record != nil && p.record.Digest() == message.Digest {
			p.aim.hand(roster.Set(0).With(seat), p.record)
		}
	}
	return message, nil
}

// submitted shows the tactics a client's records, and returns those that the honest code inside is to get. Where the gang
// stands for a record of its own, that code is given it instead, so that it counts the seat's votes as the peers do.
func (m *Member) submitted(submit *wire.Submit) *wire.Submit {
	tactics := m.active()
	if len(tactics) == 0 || !m.seated() {
		return submit
	}
	shown := &wire.Submit{}
	for _, raw := range submit.Records {
		r, err := record.Parse(raw)
		if err != nil || !m.inShard(r.Name) {
			shown.Records = append(shown.Records, raw)
			continue
		}
		for _, t := range tactics {
			t.submitted(r)
		}
		m.meet(sighting{r.Slot(), r.Digest(), r})
		if p := m.voice.part(r.Slot()); p != nil && p.record != nil {
			raw = p.record.Bytes()
		}
		if !m.voice.secret(r.Slot()) {
			shown.Records = append(shown.Records, raw)
		}
	}
	return shown
}

// overhear follows what an honest operator says, and has the gang's parts keep up with it.
func (m *Member) overhear(seat int, entries []cert.Entry) {
	if len(m.active()) == 0 {
		return
	}
	for _, e := range entries {
		m.meet(sighting{slot: e.Slot, digest: e.Digest})
		m.voice.advance(e.Slot, e.Round)
		if e.Kind == cert.Endorsement {
			m.voice.endorsed(e.Slot, seat)
		}
	}
}

// meet gives a new slot to the first tactic that wants it.
func (m *Member) meet(s sighting) {
	if m.voice.spoken(s.slot) {
		return
	}
	for _, t := range m.active() {
		p := t.meet(s)
		if p == nil {
			continue
		}
		if !m.voice.take(s.slot, p) {
			return
		}
		if p.record != nil {
			m.declare(p.record)
			p.aim.hand(p.showTo, p.record)
		}
		m.voice.advance(s.slot, 0)
		return
	}
}
