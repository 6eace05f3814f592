package fec

import (
	"sync"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Most of an outcome is signatures and hashes that the same mirror has just been sent. The claims of one block share the operators' word on
// their losses, those of one race share the winner's proof, and all share the operators' batches. The later the registry is, the more outcomes
// mirrors watch for, and the more those share. So a certified mirror is sent its outcomes as briefs.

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
