package admit

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// handshakeCost is how many requests a TLS handshake counts as.
const handshakeCost = 20

// A Gate applies Limits to a listener. When it is full a newcomer takes the place of another connection, since turning it
// away would let whoever came first keep everyone else out, the other operators included.
type Gate struct {
	limits Limits

	mu      sync.Mutex
	sources map[netip.Prefix]*Source
	tickets map[net.Conn]*ticket
	issued  uint64
	swept   time.Time
}

// A ticket is a connection that counts against the limits.
type ticket struct {
	conn   net.Conn
	source *Source
	number uint64
}

// NewGate returns a gate with no connections.
func NewGate(limits Limits) *Gate {
	return &Gate{limits: limits, sources: map[netip.Prefix]*Source{}, tickets: map[net.Conn]*ticket{}}
}

// Serve accepts connections until ctx ends, and runs handle for each one admitted. It returns when they all have.
func (g *Gate) Serve(ctx context.Context, listener net.Listener, handle func(net.Conn, *Source)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(10 * time.Millisecond) // out of descriptors, or closing
			continue
		}
		source, displaced := g.enter(conn)
		if displaced != nil {
			displaced.Close()
		}
		if source == nil {
			conn.Close()
			continue
		}
		handlers.Go(func() {
			defer g.Release(conn)
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			handle(conn, source)
		})
	}
}

// enter returns a connection's source, or nil if it is turned away, and the connection to be closed in its favour, if any.
func (g *Gate) enter(conn net.Conn) (_ *Source, displaced net.Conn) {
	addrPort, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	ip := addrPort.Addr().Unmap()
	if slices.ContainsFunc(g.limits.Trusted, func(p netip.Prefix) bool { return p.Contains(ip) }) {
		return &Source{}, nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.source(ip)
	if len(s.tickets) >= g.limits.ConnectionsPerSource || !s.Requests.Take(min(handshakeCost, int(g.limits.Requests))) {
		return nil, nil
	}
	if len(g.tickets) >= g.limits.Connections {
		victim := g.victim()
		if victim == nil || len(victim.source.tickets) <= len(s.tickets) {
			return nil, nil
		}
		displaced = victim.conn
		g.remove(victim)
	}
	g.issued++
	t := &ticket{conn, s, g.issued}
	g.tickets[conn], s.tickets = t, append(s.tickets, t)
	return s, displaced
}

// victim draws some connections, and returns the oldest of the source among theirs that has the most. So a source with few
// is all but safe from those with many, and a handshake has time to finish even if every source has one.
func (g *Gate) victim() (worst *ticket) {
	drawn := 0
	for _, t := range g.tickets { // from a random place
		t = t.source.tickets[0]
		if worst == nil {
			worst = t
		} else if more := len(t.source.tickets) - len(worst.source.tickets); more > 0 || more == 0 && t.number < worst.number {
			worst = t
		}
		if drawn++; drawn == 32 {
			break
		}
	}
	return worst
}

// Release stops counting a connection, which from then on is never displaced. It is for one that has proved to be from an
// operator: the caller must bound those itself.
func (g *Gate) Release(conn net.Conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t := g.tickets[conn]; t != nil {
		g.remove(t)
	}
}

func (g *Gate) remove(t *ticket) {
	delete(g.tickets, t.conn)
	t.source.tickets = slices.DeleteFunc(t.source.tickets, func(u *ticket) bool { return u == t })
	t.source.lastSeen = time.Now()
}

func (g *Gate) source(ip netip.Addr) *Source {
	now := time.Now()
	if now.Sub(g.swept) > time.Second {
		g.swept = now
		for prefix, s := range g.sources {
			if len(s.tickets) == 0 && now.Sub(s.lastSeen) > 2*time.Second {
				delete(g.sources, prefix)
			}
		}
	}
	prefix, _ := ip.Prefix(min(64, ip.BitLen()))
	s := g.sources[prefix]
	if s == nil {
		l := g.limits
		s = &Source{
			Claims: NewBudget(l.Claims), Notices: NewBudget(l.Claims), Updates: NewBudget(l.Updates),
			Lookups: NewBudget(l.Lookups), Requests: NewBudget(l.Requests),
		}
		g.sources[prefix] = s
	}
	s.lastSeen = now
	return s
}
