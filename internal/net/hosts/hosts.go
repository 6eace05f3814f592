// Package hosts looks up host names apart from the connections that need them.
//
// If a machine's first resolver is dead, the system waits five seconds for it at every lookup. That is longer than most
// of our deadlines, so a lookup that ended with its caller would never succeed. Here a lookup goes on by itself, its
// answer is kept, and the time to connect begins only once there is an address.
package hosts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// freshFor is how long an answer is used without asking again. The system caches answers for as long as they allow.
	freshFor = time.Second
	// staleAfter is how long a lookup may take before the answer of the last one is used in its place.
	staleAfter = 250 * time.Millisecond
	// longestLookup covers three dead resolvers with the system's default options.
	longestLookup = 35 * time.Second
	// nextAddressAfter is how long one of a host's addresses is tried alone, as in RFC 8305.
	nextAddressAfter = 300 * time.Millisecond
	// mostHosts bounds what a Book remembers, since other parties choose the names.
	mostHosts = 4096
)

// A Book remembers the addresses of hosts. It is safe for concurrent use.
type Book struct {
	lookUp func(ctx context.Context, host string) ([]netip.Addr, error)

	mu      sync.Mutex
	hosts   map[string]*host
	delayed time.Time // when a slow first lookup last ended
}

type host struct {
	addrs        []netip.Addr  // of the last lookup that had an answer
	err          error         // of the last lookup
	began, ended time.Time     // the last lookup; ended is zero until the first has
	done         chan struct{} // is closed when the lookup under way ends; nil if there is none
}

// New returns a Book that asks a function.
func New(lookUp func(ctx context.Context, host string) ([]netip.Addr, error)) *Book {
	return &Book{lookUp: lookUp, hosts: map[string]*host{}}
}

// System is the Book of the machine's resolver.
var System = New(func(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
})

// Resolve returns the addresses, with ports, for a host and port. It waits for a lookup for as long as ctx allows.
func (b *Book) Resolve(ctx context.Context, addr string) ([]string, error) {
	name, port, err := net.SplitHostPort(addr)
	if _, notLiteral := netip.ParseAddr(name); err != nil || name == "" || notLiteral == nil {
		return []string{addr}, nil // The dial says what is wrong with it.
	}
	h, done, stale := b.begin(name)
	if done != nil {
		select {
		case <-done:
		case <-stale:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", unanswered(name), ctx.Err())
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	var addrs []string
	for _, ip := range h.addrs {
		addrs = append(addrs, net.JoinHostPort(ip.Unmap().String(), port))
	}
	if len(addrs) == 0 {
		return nil, cmp.Or(h.err, unanswered(name))
	}
	return addrs, nil
}

func unanswered(name string) error {
	return fmt.Errorf("this machine's resolver has not answered for %s", name)
}

// begin starts a lookup if one is due. It returns what to wait for, if anything, and when to make do with the old answer.
func (b *Book) begin(name string) (h *host, done <-chan struct{}, stale <-chan time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if h = b.hosts[name]; h == nil {
		for other := range b.hosts {
			if len(b.hosts) < mostHosts {
				break
			}
			delete(b.hosts, other)
		}
		h = new(host)
		b.hosts[name] = h
	}
	if h.done == nil && (h.err != nil || time.Since(h.ended) >= freshFor) {
		h.began, h.done = time.Now(), make(chan struct{})
		go b.run(name, h)
	}
	if h.done != nil && len(h.addrs) > 0 {
		stale = time.After(staleAfter - time.Since(h.began))
	}
	return h, h.done, stale
}

func (b *Book) run(name string, h *host) {
	ctx, cancel := context.WithTimeout(context.Background(), longestLookup)
	defer cancel()
	addrs, err := b.lookUp(ctx, name)
	b.mu.Lock()
	defer b.mu.Unlock()
	if failure, ok := errors.AsType[*net.DNSError](err); err == nil || ok && failure.IsNotFound {
		h.addrs = addrs
	}
	if h.ended.IsZero() && time.Since(h.began) > staleAfter {
		b.delayed = time.Now()
	}
	close(h.done)
	h.err, h.ended, h.done = err, time.Now(), nil
}

// Await waits until some addresses have been looked up, or ctx ends. It comes before a short deadline that covers a dial.
func (b *Book) Await(ctx context.Context, addrs ...string) {
	var lookups sync.WaitGroup
	for _, addr := range addrs {
		lookups.Go(func() { _, _ = b.Resolve(ctx, addr) }) // The dial meets any error again.
	}
	lookups.Wait()
}

// DelayedUntil returns the last moment at which the first lookup of some host was holding up its dials, which may be
// now. Later lookups of a host do not count, so a name that never resolves costs time only once.
func (b *Book) DelayedUntil() time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, h := range b.hosts {
		if h.ended.IsZero() && time.Since(h.began) > staleAfter {
			return time.Now()
		}
	}
	return b.delayed
}

// Trouble returns why some host that was wanted since a time has no address, or nil. It names the resolver if it can.
func (b *Book) Trouble(since time.Time) (trouble error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for name, h := range b.hosts {
		switch {
		case len(h.addrs) > 0:
		case h.err != nil && (h.done != nil || !h.ended.Before(since)):
			return h.err
		case h.done != nil:
			trouble = unanswered(name)
		}
	}
	return trouble
}

// Dial makes a TCP connection to a host and port. The lookup may take as long as ctx allows, and the connection then
// has its own patience.
func (b *Book) Dial(ctx context.Context, addr string, patience time.Duration) (net.Conn, error) {
	addrs, err := b.Resolve(ctx, addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return DialAny(ctx, addrs)
}

// DialAny connects to the first of a host's addresses that answers. It tries the next once one has failed or is slow.
func DialAny(ctx context.Context, addrs []string) (net.Conn, error) {
	if len(addrs) == 1 {
		return new(net.Dialer).DialContext(ctx, "tcp", addrs[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	var first error
	for open := 0; open > 0 || len(addrs) > 0; {
		var next <-chan time.Time
		if len(addrs) > 0 {
			go func(addr string) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				select {
				case results <- result{conn, err}:
				case <-returned:
					if err == nil {
						conn.Close()
					}
				}
			}(addrs[0])
			addrs, open, next = addrs[1:], open+1, time.After(nextAddressAfter)
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.conn, nil
			}
			open, first = open-1, cmp.Or(first, r.err)
		case <-next:
		}
	}
	return nil, first
}
