package wan

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

// memoryDelay is how long bytes take to cross a Memory. If they took no time, a test that asks a question again and again
// would keep a simulated clock from ever moving.
const memoryDelay = 100 * time.Microsecond

// A Memory is a network that has no sockets, for tests that run on the simulated clock of testing/synctest. That clock moves
// only when every goroutine waits for another or for a timer, and a goroutine that waits for a socket does not count. The
// zero value is an empty network.
type Memory struct {
	mu        sync.Mutex
	listeners map[string]*memoryListener
	lastPort  uint16
}

// Listen returns a listener at a new port of 127.0.0.1.
func (m *Memory) Listen() net.Listener {
	l := &memoryListener{addr: m.newPort(netip.MustParseAddr("127.0.0.1")), calls: make(chan net.Conn), closed: make(chan struct{})}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.listeners == nil {
		m.listeners = map[string]*memoryListener{}
	}
	m.listeners[l.addr.String()] = l
	return l
}

// Dial connects to the listener at addr, which sees the connection come from source.
func (m *Memory) Dial(ctx context.Context, source netip.Addr, addr string) (net.Conn, error) {
	m.mu.Lock()
	l := m.listeners[addr]
	m.mu.Unlock()
	refused := fmt.Errorf("dial %s: %w", addr, syscall.ECONNREFUSED)
	if l == nil {
		return nil, refused
	}
	from := m.newPort(source)
	near, far := net.Pipe()
	select {
	case l.calls <- addressed{far, l.addr, from}:
		return delay(addressed{near, from, l.addr}, memoryDelay), nil
	case <-l.closed:
		return nil, refused
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (m *Memory) newPort(host netip.Addr) net.Addr {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lastPort++
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(host, m.lastPort))
}

type memoryListener struct {
	addr   net.Addr
	calls  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *memoryListener) Addr() net.Addr { return l.addr }

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.calls:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

// addressed gives one end of a pipe the addresses of a TCP connection.
type addressed struct {
	net.Conn
	local, remote net.Addr
}

func (c addressed) LocalAddr() net.Addr  { return c.local }
func (c addressed) RemoteAddr() net.Addr { return c.remote }
