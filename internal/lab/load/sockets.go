package load

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"

	"github.com/ark-registry/ark/internal/net/transport"
)

// otherFiles is how many of the process's descriptors are kept for its files, its pipes, and sockets that are still closing.
const otherFiles = 1024

var errNoSocket = errors.New("the load generator has no file descriptor to spare")

// sockets keeps the clients' connections within the process's limit of open files. A crowd can exceed that limit, and the
// report must then blame the generator and not the registry.
type sockets struct {
	limit  int64
	open   atomic.Int64
	denied atomic.Uint64 // dials and one-shot clients
}

// socketLimit returns how many sockets this process can afford. Go has already raised the soft limit to the hard one.
func socketLimit() int64 {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 1 << 30
	}
	files := int64(min(limit.Cur, 1<<30))
	return files - min(otherFiles, files/4)
}

// spare reports whether there is room for a new client. The last twentieth is kept for those that have come already.
func (s *sockets) spare() bool {
	if s.open.Load() < s.limit-s.limit/20 {
		return true
	}
	s.denied.Add(1)
	return false
}

// counted returns a dial function whose connections count against the limit until they are closed.
func (s *sockets) counted(dial transport.DialFunc) transport.DialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		open := s.open.Add(1)
		if open > s.limit {
			s.open.Add(-1)
			s.denied.Add(1)
			return nil, errNoSocket
		}
		conn, err := dial(ctx, addr)
		if errors.Is(err, syscall.EMFILE) {
			s.denied.Add(1)
		}
		if err != nil {
			s.open.Add(-1)
			return nil, err
		}
		return &countedConn{Conn: conn, sockets: s}, nil
	}
}

type countedConn struct {
	net.Conn
	sockets *sockets
	closed  atomic.Bool
}

// NetConn returns the socket, which a client tunes as it would outside the lab.
func (c *countedConn) NetConn() net.Conn { return c.Conn }

func (c *countedConn) Close() error {
	wasClosed := c.closed.Swap(true)
	if !wasClosed {
		c.sockets.open.Add(-1)
	}
	return c.Conn.Close()
}
