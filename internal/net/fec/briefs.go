package fec

import (
	"sync"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A speaker is a connection for votes or for proposals. It sends those as briefs, and keeps them to be sent again as spares.
//
// Most of their bytes are hashes that the connection has just carried. A report repeats its batch's header, a commit repeats the digest of
// its prepare, and the leader's blocks name each bundle once for every operator's receipt.
type speaker struct {
	transport.Conn
	link *Link

	mu   sync.Mutex // keeps the briefs in the order in which they have changed the memo
	memo lazyMemo
}

func (c *speaker) Send(m wire.Message) {
	if !wire.FitsABrief(m) {
		c.Conn.Send(m)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	brief, err := wire.NewBrief(m, c.memo.get())
	if err != nil {
		c.Conn.Send(m) // The connection reports that, and ends.
		return
	}
	if c.Conn.Send(brief); c.link.turnout.needsSpares() {
		c.link.spares.keep(m)
	}
}

// A lazyMemo takes no memory on the many connections that carry no briefs.
type lazyMemo struct{ memo *codec.Memo }

func (l *lazyMemo) get() *codec.Memo {
	if l.memo == nil {
		l.memo = new(codec.Memo)
	}
	return l.memo
}
