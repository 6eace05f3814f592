package relay

import (
	"sync"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Briefly returns what an operator uses in place of a certified mirror's connection. It sends the outcomes of relayed writes as briefs.
//
// Most of an outcome is signatures and hashes that the same relay has just been sent: the claims of one block share the operators' word on
// their losses, those of one race share the winner's proof, and all share the operators' batches.
func Briefly(conn transport.Conn) transport.Conn { return &briefer{Conn: conn} }

type briefer struct {
	transport.Conn
	mu   sync.Mutex  // keeps the briefs in the order in which they have changed the memo
	memo *codec.Memo // nil on the many connections that relay nothing
}

func (c *briefer) Send(m wire.Message) {
	if _, isReply := m.(*wire.Relay); !isReply || !wire.FitsABrief(m) {
		c.Conn.Send(m)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.memo == nil {
		c.memo = new(codec.Memo)
	}
	if brief, err := wire.NewBrief(m, c.memo); err == nil {
		m = brief
	}
	c.Conn.Send(m) // It reports a message that cannot be encoded, and ends.
}

// expanding returns a function that receives from the operator, and undoes what Briefly has done.
func expanding(uplink transport.Conn) func() (wire.Message, error) {
	memo := new(codec.Memo)
	return func() (wire.Message, error) {
		m, err := uplink.Recv()
		if brief, is := m.(*wire.Brief); is {
			return brief.Expand(memo)
		}
		return m, err
	}
}
