package fec

import (
	"sync"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// An operator sends its relays their outcomes as briefs, in which bytes that the connection has lately carried are
// replaced by references. Most of an outcome is such bytes. The claims of one block share the operators' signatures on
// their losses, those of one race share the winner's proof, and all share the operators' batches. The saving is
// greatest when the registry is behind, as relays then wait for more outcomes at once.

// ToMirror takes a connection that a certified mirror has dialled, and returns what the operator is to use in its place.
func ToMirror(conn transport.Conn) transport.Conn { return &briefer{Conn: conn} }

// FromOperator is ToMirror for the other end.
func FromOperator(conn transport.Conn) transport.Conn { return &expander{Conn: conn} }

type briefer struct {
	transport.Conn
	mu   sync.Mutex // keeps the briefs in the order in which they have changed the memo
	memo lazyMemo
}

func (c *briefer) Send(m wire.Message) {
	if !wire.IsShortOutcome(m) {
		c.Conn.Send(m)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if brief, err := wire.NewBrief(m, c.memo.get()); err == nil {
		m = brief
	}
	c.Conn.Send(m) // It reports a message that cannot be encoded, and ends.
}

type expander struct {
	transport.Conn
	memo lazyMemo
}

func (c *expander) Recv() (wire.Message, error) {
	m, err := c.Conn.Recv()
	if brief, is := m.(*wire.Brief); is {
		return brief.Expand(c.memo.get(), wire.IsShortOutcome)
	}
	return m, err
}
