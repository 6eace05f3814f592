// Package fec keeps one lost packet between two operators from delaying any claim.
//
// TCP sends a lost packet again a round trip later, and holds up all that follows it on that connection. A claim waits
// for seven messages in a row, and if four operators are silent it waits for those of all the other nine. So at a loss
// of one packet in a thousand, over a tenth of all claims would meet such a stall. But two operators have several
// connections, which seldom stall together, and this package adds forward error correction across them:
//
//   - pieces.go cuts a bundle of claims into pieces, adds their XOR, and sends each on a different connection.
//   - spares.go sends a second copy of each vote and block, called a spare, in the packets of bundles and shares.
//
// turnout.go decides when each is worth its bytes. briefs.go shortens votes and blocks at all times, and outcomes.go
// does the same for what mirrors are sent. Users of the connections send and receive only whole messages.
// journal/lost-packets.md has the measurements.
package fec

import (
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A Link is all the connections between this operator and one seat. It is safe for concurrent use.
type Link struct {
	seat     int
	turnout  *turnout // which all of an operator's links share
	spares   spares
	assembly assembly

	mu      sync.Mutex
	strands []transport.Conn // the connections for claims, with the one that has been idle longest first
}

// A Set is an operator's links, by seat.
type Set []*Link

// New returns links that have no connections yet.
func New(size roster.Size, self int) (links Set) {
	shared := &turnout{size: size, self: self}
	for seat := range int(size) {
		links = append(links, &Link{seat: seat, turnout: shared, spares: spares{budget: rate.NewLimiter(spareRate, spareBurst)}})
	}
	return links
}

// Needed reports whether, since the last call, claims have flowed while several peers were silent or late. Pieces or
// spares are then being sent, so the caller should watch for a full link, and BackOff if it finds one.
func (s Set) Needed() bool { return s[0].turnout.needed.Swap(false) }

// BackOff stops pieces and spares for a while. An operator calls it when its link or its processors are full, since the
// extra bytes would then delay every claim in order to save a few from a stall.
func (s Set) BackOff() { s[0].turnout.backOff() }

// Out takes a connection that the operator has dialled for a channel, and returns what to use in its place.
func (l *Link) Out(channel wire.Channel, conn transport.Conn) transport.Conn {
	switch channel {
	case wire.Votes, wire.Proposals:
		return &speaker{Conn: conn, link: l}
	case wire.Unsealing:
		return &carrier{conn, l}
	case wire.Claims:
		l.mu.Lock()
		defer l.mu.Unlock()
		l.strands = append(l.strands, conn)
		return &strand{conn, l}
	}
	return conn
}

// In takes a connection that the seat has dialled, and returns what to use in its place.
func (l *Link) In(conn transport.Conn) transport.Conn { return &incoming{Conn: conn, link: l} }

// A carrier is a connection for shares. While this seat sends no bundles, it takes the spares along with the shares.
// Otherwise the spares go with the bundles, whose connections each carry fewer packets and so stall less often.
type carrier struct {
	transport.Conn
	link *Link
}

func (c *carrier) Send(m wire.Message) {
	c.link.turnout.noteClaims()
	sendTogether(c.Conn, m, c.link.spares.take(bundleGap))
}

// sendTogether sends a message and then some spares. The spares must be encoded already, so that they are queued in
// time to leave in the same write.
func sendTogether(conn transport.Conn, m wire.Message, spares []*wire.Spare) {
	conn.Send(m)
	for _, spare := range spares {
		conn.Send(spare)
	}
}

// A strand is one of a link's connections for bundles of claims. A bundle that is sent on any strand is spread over all
// of them.
type strand struct {
	transport.Conn
	link *Link
}

func (c *strand) Send(m wire.Message) {
	if bundle, ok := m.(*wire.Bundle); ok && len(bundle.Envelopes) > 0 && c.link.turnout.needsPieces() {
		c.sendInPieces(bundle)
	} else {
		sendTogether(c.Conn, m, c.link.spares.take(0))
	}
}

// encodings are buffers for a bundle and its pieces, which a connection has copied by the time that Send returns.
var encodings = sync.Pool{New: func() any { return new([]byte) }}

func (c *strand) sendInPieces(bundle *wire.Bundle) {
	buf := encodings.Get().(*[]byte)
	defer encodings.Put(buf)
	encoded, err := wire.Append(slices.Grow((*buf)[:0], bundle.Cost()), bundle)
	*buf = encoded
	conns := c.takeTurns(len(encoded))
	if err != nil || len(conns) < 2 { // The connection reports a message that cannot be encoded.
		c.Conn.Send(bundle)
		return
	}
	for i, piece := range cut(encoded, len(conns)-1) {
		sendTogether(conns[i], piece, c.link.spares.take(0))
	}
}

// takeTurns chooses a connection for each piece of a bundle of some size. It takes only strands that lead to the same
// key as this one, since during a handover the seat's old and new keys both have some.
func (c *strand) takeTurns(size int) []transport.Conn {
	l := c.link
	l.mu.Lock()
	defer l.mu.Unlock()
	conns := slices.DeleteFunc(slices.Clone(l.strands), func(other transport.Conn) bool { return other.Remote().Key != c.Remote().Key })
	if len(conns) < 2 {
		return nil
	}
	conns = conns[:1+partsFor(size, len(conns)-1)]
	l.strands = append(slices.DeleteFunc(l.strands, func(other transport.Conn) bool { return slices.Contains(conns, other) }), conns...)
	return conns
}

func (c *strand) Close() error {
	l := c.link
	l.mu.Lock()
	l.strands = slices.DeleteFunc(l.strands, func(other transport.Conn) bool { return other == c.Conn })
	l.mu.Unlock()
	return c.Conn.Close()
}

type incoming struct {
	transport.Conn
	link *Link
	memo lazyMemo
}

// Recv returns Padding for a piece or a spare that does not complete a new message. Its caller ignores Padding.
func (c *incoming) Recv() (wire.Message, error) {
	m, err := c.Conn.Recv()
	switch sent := m.(type) {
	case *wire.Piece:
		m, err = c.link.assembly.add(sent)
	case *wire.Spare:
		m, err = c.link.spares.open(sent)
	case *wire.Brief:
		m, err = sent.Expand(c.memo.get(), wire.FitsABrief)
		c.link.spares.hear(m)
		if batch, ok := m.(*wire.Batch); ok {
			c.link.turnout.hear(c.link.seat, batch)
		}
	}
	if m == nil && err == nil {
		return new(wire.Padding), nil
	}
	return m, err
}
