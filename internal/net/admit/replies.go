package admit

import (
	"net"
	"time"
)

// turnBytes is how much a source is sent in one turn. A small reply waits for one turn of each source that is drawing much.
const turnBytes = 4 << 10

// Write pauses while strangers together have been sent more than Gate.Replies allows. It counts the bytes as they go to
// the socket, so it bounds replies of every kind. Sources wait in turn, however many connections each has, so one that
// reads little hardly waits.
func (c *Conn) Write(p []byte) (written int, _ error) {
	if !c.IsStranger() {
		return c.Conn.Write(p)
	}
	c.giveWay(0)
	for written < len(p) {
		part := p[written:]
		paid := c.gate.Replies.Take(len(part))
		if !paid {
			part = part[:min(len(part), turnBytes)]
			if err := c.awaitReplyTurn(len(part)); err != nil {
				return written, err
			}
		}
		n, err := c.Conn.Write(part)
		c.gate.Replied.Add(int64(n))
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// awaitReplyTurn waits until the budget for replies covers the given bytes. A source's turn ends before they are
// written, since a socket that blocked would hold up the other sources.
func (c *Conn) awaitReplyTurn(bytes int) error {
	select {
	case c.from.replyTurn <- struct{}{}:
	case <-c.life.Done():
		return net.ErrClosed
	}
	// The source's turn lasts until the bytes are paid for, even if it hangs up. Otherwise it could queue any number of
	// turns ahead of other sources, by hanging up after each.
	paid := make(chan struct{})
	time.AfterFunc(c.gate.Replies.owe(bytes), func() {
		<-c.from.replyTurn
		close(paid)
	})
	select {
	case <-paid:
		return nil
	case <-c.life.Done():
		return net.ErrClosed
	}
}
