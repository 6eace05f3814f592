package authority

import (
	"net"
	"time"
)

// writePatience is how long a peer may take to make room for one message. It is a variable for the sake of a test.
var writePatience = 30 * time.Second

// An impatientListener closes a connection whose peer stops reading. The library sets no deadline for writes, so
// stalled transfers would otherwise use up their address's connections for ever.
type impatientListener struct{ net.Listener }

func (l impatientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return impatientConn{conn}, nil
}

type impatientConn struct{ net.Conn }

func (c impatientConn) Write(message []byte) (int, error) {
	c.SetWriteDeadline(time.Now().Add(writePatience))
	n, err := c.Conn.Write(message)
	if err != nil {
		c.Close() // Nothing can follow a part of a message.
	}
	return n, err
}
