// Package admit keeps one source from taking what a server has for all: connections, signature checks and bandwidth.
// A source is an IPv4 address or an IPv6 /64.
package admit

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Limits are an operator's or a mirror's policy. Rates are for each source, each second, with a burst of one second.
type Limits struct {
	Connections          int     `toml:"connections"`
	ConnectionsPerSource int     `toml:"connections_per_source"`
	Claims               float64 `toml:"claims_per_source"`
	Updates              float64 `toml:"updates_per_source"` // a budget of their own, so that claims cannot starve them
	Lookups              float64 `toml:"lookups_per_source"`
	Requests             float64 `toml:"requests_per_source"` // messages of any kind, and handshakes
	// CatchUpBytes is shared by all sources.
	CatchUpBytes float64 `toml:"catch_up_bytes"`
	// OpenSlots is how many writes may be undecided at once. New claims are refused first.
	OpenSlots int `toml:"open_slots"`
	// Trusted networks, such as an operator's own mirrors and gateways, have no limits for each source.
	Trusted []netip.Prefix `toml:"trusted"`
}

// Default suits a server on the open Internet.
func Default() Limits {
	return Limits{
		Connections: 4096, ConnectionsPerSource: 64,
		Claims: 2_000, Updates: 2_000, Lookups: 100_000, Requests: 5_000,
		CatchUpBytes: 48 << 20, OpenSlots: 24_000,
	}
}

// A Source is the budget of one address.
type Source struct {
	Claims, Updates, Lookups, Requests Budget

	connections int
	lastSeen    time.Time
	forged      atomic.Int64 // when it last sent a bad signature
}

// A Budget is a rate.
type Budget struct{ limiter *rate.Limiter }

// Take reports whether n more are allowed now.
func (b Budget) Take(n int) bool { return b.limiter == nil || b.limiter.AllowN(time.Now(), n) }

// Wait blocks until one more is allowed.
func (b Budget) Wait(ctx context.Context) error { return b.WaitFor(ctx, 1) }

// WaitFor blocks until n more are allowed.
func (b Budget) WaitFor(ctx context.Context, n int) error {
	if b.limiter == nil {
		return nil
	}
	return b.limiter.WaitN(ctx, n)
}

// NewBudget returns a budget of perSecond, with a burst of one second.
func NewBudget(perSecond float64) Budget {
	return Budget{rate.NewLimiter(rate.Limit(perSecond), max(1, int(perSecond)))}
}

// Forged notes that the source sent a bad signature.
func (s *Source) Forged() { s.forged.Store(time.Now().Unix()) }

// Suspect reports whether the source's signatures should be kept out of other people's batches.
func (s *Source) Suspect() bool { return time.Now().Unix()-s.forged.Load() < 10 }

// A Gate applies Limits to a listener.
type Gate struct {
	limits Limits

	mu          sync.Mutex
	sources     map[netip.Prefix]*Source
	connections int
	swept       time.Time
}

// NewGate returns a gate with no connections.
func NewGate(limits Limits) *Gate { return &Gate{limits: limits, sources: map[netip.Prefix]*Source{}} }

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
		source := g.enter(conn.RemoteAddr())
		if source == nil {
			conn.Close()
			continue
		}
		handlers.Go(func() {
			defer g.leave(source)
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			handle(conn, source)
		})
	}
}

// handshakeCost is how many requests a TLS handshake counts as.
const handshakeCost = 20

func (g *Gate) enter(addr net.Addr) *Source {
	addrPort, _ := netip.ParseAddrPort(addr.String())
	ip := addrPort.Addr().Unmap()
	g.mu.Lock()
	defer g.mu.Unlock()
	if slices.ContainsFunc(g.limits.Trusted, func(p netip.Prefix) bool { return p.Contains(ip) }) {
		g.connections++
		return &Source{connections: 1}
	}
	// As the server fills up, each source's share shrinks, so that there is room left for one that has nothing yet.
	share := min(g.limits.ConnectionsPerSource, (g.limits.Connections-g.connections+7)/8)
	if share <= 0 {
		return nil
	}
	s := g.source(ip)
	if s.connections >= share || !s.Requests.Take(min(handshakeCost, int(g.limits.Requests))) {
		return nil
	}
	s.connections++
	g.connections++
	return s
}

func (g *Gate) source(ip netip.Addr) *Source {
	now := time.Now()
	if now.Sub(g.swept) > time.Second {
		g.swept = now
		for prefix, s := range g.sources {
			if s.connections == 0 && now.Sub(s.lastSeen) > 2*time.Second {
				delete(g.sources, prefix)
			}
		}
	}
	prefix, _ := ip.Prefix(min(64, ip.BitLen()))
	s := g.sources[prefix]
	if s == nil {
		l := g.limits
		s = &Source{Claims: NewBudget(l.Claims), Updates: NewBudget(l.Updates), Lookups: NewBudget(l.Lookups), Requests: NewBudget(l.Requests)}
		g.sources[prefix] = s
	}
	s.lastSeen = now
	return s
}

func (g *Gate) leave(s *Source) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s.connections--
	s.lastSeen = time.Now()
	g.connections--
}
