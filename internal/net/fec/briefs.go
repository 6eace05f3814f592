package fec

import (
	"sync"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A speaker is a connection for votes or proposals. It shortens each message to a brief, in which a hash that the
// connection has lately carried is replaced by a reference. It also keeps the message, to be sent again as a spare.
//
// Such hashes are most of the bytes. A report repeats its batch's header, a commit repeats the digest of its prepare,
// and the leader's blocks name each bundle once for every operator's receipt.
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

// A lazyMemo allocates its codec.Memo at first use, since most connections carry no briefs.
type lazyMemo struct{ memo *codec.Memo }

func (l *lazyMemo) get() *codec.Memo {
	if l.memo == nil {
		l.memo = new(codec.Memo)
	}
	return l.memo
}
