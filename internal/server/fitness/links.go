package fitness

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/follow"
	"github.com/ark-registry/ark/internal/net/hosts"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	pings = 3
	// greetingLife bounds connecting to a peer, and all that is said before the padding flows.
	greetingLife = 5 * time.Second
)

// A Link is what has been measured between this machine and one shard of one peer.
type Link struct {
	Peer      string        `json:"peer"`
	Shard     int           `json:"shard"`
	RoundTrip time.Duration `json:"round_trip_ns,omitzero"` // 0 if the peer cannot be reached
	Up        Flow          `json:"up,omitzero"`
	Down      Flow          `json:"down,omitzero"`
	Problem   string        `json:"problem,omitempty"` // why something was not measured

	seat int
}

// A Flow is the bytes that a link has carried in a second, one way. Each is nil if it was not measured.
type Flow struct {
	Together *float64 `json:"together,omitempty"` // while all links were being tried
	Alone    *float64 `json:"alone,omitempty"`    // which is tried only if that was too little
}

func (f *Flow) shortOf(need float64) bool { return f.Together != nil && *f.Together < need }

// A direction is up, to the peers, or down.
type direction bool

const up, down direction = false, true

func (d direction) of(l *Link) *Flow {
	if d == down {
		return &l.Down
	}
	return &l.Up
}

func (d direction) String() string {
	if d == down {
		return "download"
	}
	return "upload"
}

// A Prober measures an operator's links from another process on its machine, so the operator may be running or not.
type Prober struct {
	Verifier *cert.Verifier // which follows the changes to the roster that the peers know of
	Key      record.PrivateKey
	Shards   []int              // that this machine runs
	Dial     transport.DialFunc // nil for the system's
	Note     func(doing string) // is told of each step that takes seconds
}

// Measure returns a Link for each peer in each shard. It takes 13 s, and 7 s more for each link that is too slow in one direction.
func (p *Prober) Measure(ctx context.Context) []*Link {
	known := p.Verifier.Roster()
	var links []*Link
	for seat, o := range known.Operators {
		for _, shard := range p.Shards {
			if o.Key != p.Key.Public() {
				links = append(links, &Link{Peer: o.Name, Shard: shard, seat: seat})
			}
		}
	}
	atOnce(links, func(l *Link) error { return p.greet(ctx, l) })
	if p.Verifier.Roster() != known {
		return p.Measure(ctx)
	}
	need := NeedsOf(known, Ledger{}).PeerBytes
	for _, d := range []direction{up, down} {
		p.Note(fmt.Sprintf("trying the %v with all peers at once", d))
		atOnce(links, func(l *Link) (err error) {
			d.of(l).Together, err = p.try(ctx, l, d, need)
			return err
		})
	}
	for _, d := range []direction{up, down} {
		for _, l := range links {
			if d.of(l).shortOf(need) && l.Problem == "" {
				p.Note(fmt.Sprintf("trying the %v with %q alone", d, l.Peer))
				alone, err := p.try(ctx, l, d, need)
				d.of(l).Alone = alone
				l.note(err)
			}
		}
	}
	return links
}

// atOnce runs step in parallel on every link that has had no problem so far.
func atOnce(links []*Link, step func(*Link) error) {
	var steps sync.WaitGroup
	for _, l := range links {
		if l.Problem == "" {
			steps.Go(func() { l.note(step(l)) })
		}
	}
	steps.Wait()
}

func (l *Link) note(problem error) {
	if problem != nil {
		l.Problem = problem.Error()
	}
}

// connect returns a connection that is closed when ctx ends.
func (p *Prober) connect(ctx context.Context, l *Link, key *record.PrivateKey) (transport.Conn, error) {
	limits := transport.Generous
	limits.Warm = 1 // Like an operator's own links, it then uses BBR from the start.
	peer := p.Verifier.Roster().Operators[l.seat]
	dialer := transport.Dialer{Registry: p.Verifier.ID(), Key: key, TCP: p.Dial, Limits: limits}
	dialer.WrongKey = follow.Of(p.Verifier).Visit
	conn, err := dialer.Dial(ctx, peer.Addrs[l.Shard], l.Shard, peer.Key)
	if err != nil {
		return nil, fmt.Errorf("it cannot be reached: %w", err)
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return conn, nil
}

// greet times the round trip as any client could, by asking for changes to the roster. No other request has a shorter reply.
func (p *Prober) greet(ctx context.Context, l *Link) error {
	if p.Dial == nil {
		hosts.System.Await(ctx, p.Verifier.Roster().Operators[l.seat].Addrs[l.Shard])
	}
	ctx, hangUp := context.WithTimeout(ctx, greetingLife)
	defer hangUp()
	conn, err := p.connect(ctx, l, nil)
	if err != nil {
		return err
	}
	shortest, rosters := greetingLife, follow.Of(p.Verifier)
	for range pings {
		began := time.Now()
		conn.Send(rosters.Newer(0))
		m, err := next[*wire.Rosters](conn)
		if err == nil {
			shortest, err = min(shortest, time.Since(began)), rosters.Take(m)
		}
		if err != nil {
			return fmt.Errorf("it does not answer: %w", err)
		}
	}
	l.RoundTrip = max(shortest, time.Microsecond)
	return nil
}

var (
	errNoSeat    = errors.New("only an operator with a seat may try its link, and this key has none")
	errNoTrial   = errors.New("it does not answer a request for a trial: its release may be older")
	errBrokenOff = errors.New("it broke the trial off, as it does when the registry gets busy or its log falls behind")
)

// A refusedError is a peer's refusal of a trial.
type refusedError struct{ reason wire.Reason }

func (e refusedError) Error() string {
	switch e.reason {
	case wire.BadRoster:
		return errNoSeat.Error()
	case wire.NotReady:
		return "it is in another trial, or has given this seat its share of them: try again in some minutes"
	}
	return "it says that the registry is too busy for a trial: try again when that has passed"
}

// try runs one trial, and returns the bytes that arrived in a second.
func (p *Prober) try(ctx context.Context, l *Link, d direction, need float64) (*float64, error) {
	if _, seated := p.Verifier.Roster().Seat(p.Key.Public()); !seated {
		return nil, errNoSeat
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	impatience := time.AfterFunc(greetingLife, hangUp)
	defer impatience.Stop()
	conn, err := p.connect(ctx, l, &p.Key)
	if err != nil {
		return nil, err
	}
	conn.Send(&wire.Trial{Download: d == down})
	_, err = next[*wire.Trial](conn)
	if inTime := impatience.Stop(); !inTime {
		return nil, errNoTrial
	} else if err != nil {
		return nil, err
	}
	var arrived atomic.Int64
	go func() {
		defer hangUp()
		if d == down {
			drain(conn, &arrived)
		} else {
			pour(conn, margin*need, &arrived)
		}
	}()
	lasts := func(d time.Duration) bool {
		select {
		case <-time.After(d):
			return true
		case <-ctx.Done():
			return false
		}
	}
	if lasts(warmUp) {
		if before, began := arrived.Load(), time.Now(); lasts(span) {
			return new(float64(arrived.Load()-before) / time.Since(began).Seconds()), nil
		}
	}
	return nil, errBrokenOff
}
