// Package conn keeps a client's connections to operators, relays and mirrors. It decides whom to dial, follows the changes of roster
// that servers show, and keeps what they have proven of the roster and the time. It hands answers to a shard's Reads, and outcomes
// to its Writes.
package conn

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/follow"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Config is what a Pool needs.
type Config struct {
	Verifier *cert.Verifier
	Mirrors  []string // those that the caller has named
	Spares   []string // the mirrors of the genesis file
	Sponsor  Sponsorship
	Dial     func(ctx context.Context, addr string) (net.Conn, error)
}

// A Pool is a Client's connections to every shard, with the roster that it knows and the goroutines that it runs.
type Pool struct {
	Verifier *cert.Verifier
	Follower follow.Follower // of the Verifier
	Sponsor  Sponsorship
	Shards   []*Shard
	Ctx      context.Context // ends when the Pool is closed

	dial func(ctx context.Context, addr string) (net.Conn, error) // nil for the system's dialer

	lastID                      atomic.Uint64
	era                         atomic.Pointer[Era]
	askingAround, askingMirrors ration
	sweep                       sweep

	mu      sync.Mutex // orders Spawn and Close
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// NewPool makes no connection. Each of its shards must be given its Reads and Writes before it is used.
func NewPool(ctx context.Context, cfg Config) *Pool {
	p := &Pool{Verifier: cfg.Verifier, dial: cfg.Dial, Sponsor: cfg.Sponsor}
	p.Follower = follow.Follower{Verifier: p.Verifier, Judged: p.judged}
	p.era.Store(newEra(p.Verifier.Roster()))
	p.askingAround.turns = rand.IntN(1 << 20) // so that a crowd does not begin with one seat
	p.Ctx, p.cancel = context.WithCancel(context.WithoutCancel(ctx))
	if len(cfg.Mirrors) == 0 {
		cfg.Mirrors = cfg.Spares
	}
	for number := range p.Verifier.Shards() {
		p.Shards = append(p.Shards, p.newShard(number, cfg))
	}
	return p
}

// NextID returns a number for a request that no other has.
func (p *Pool) NextID() uint64 { return p.lastID.Add(1) }

// ShardOf returns the shard that holds a name.
func (p *Pool) ShardOf(name record.NameHash) *Shard { return p.Shards[name.Shard(len(p.Shards))] }

// Spawn runs f in a goroutine that Close waits for. It reports false, and runs nothing, once the Client is closed.
func (p *Pool) Spawn(f func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.Ctx.Err() != nil {
		return false
	}
	p.running.Go(f)
	return true
}

// Close ends every connection and every wait, and returns when the Pool's goroutines have.
func (p *Pool) Close() {
	p.mu.Lock()
	p.cancel()
	p.mu.Unlock()
	p.running.Wait()
}

// Sleep waits for a time. It returns an error if ctx ends or the Pool is closed first.
func (p *Pool) Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-p.Ctx.Done():
		return fault.ErrClosed
	}
}

// A Sponsorship is the key that a sponsor shows, and the seats that list it. Its zero value has no seats.
type Sponsorship struct {
	Key   record.PrivateKey
	Seats roster.Set
}

// AllOperators returns the operators of every shard, by shard and then seat.
func (p *Pool) AllOperators() (servers []*Server) {
	for _, sh := range p.Shards {
		servers = append(servers, sh.Operators...)
	}
	return servers
}

// PauseAfter waits before the next attempt at what failed with err, and reports whether there is still time for one.
func (p *Pool) PauseAfter(ctx context.Context, attempt int, err error) bool {
	return p.Sleep(ctx, max(fault.RetryAfter(err), limits.BackOff(attempt))) == nil
}
