// Package catchup brings a ledger to a certified checkpoint, fetching ranges of pages from many peers at once.
//
// Each range is verified as it arrives, so a peer can waste only time and bandwidth, and little of either: it starts with
// one range at a time and earns more by delivering, a range that is late goes to another peer, and a forger is shut out.
package catchup

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/store/ledger"
)

// ErrClosed is what Reach returns once the Fetcher is closed.
var ErrClosed = errors.New("catch-up is closed")

// A Fetcher is safe for concurrent use. Calls to Reach take turns with each other, and with Repair.
type Fetcher struct {
	ledger *ledger.Ledger
	dial   func(ctx context.Context, seat int) (transport.Conn, error)
	log    *slog.Logger

	ctx     context.Context
	cancel  context.CancelFunc
	links   sync.WaitGroup
	replies chan reply

	want, bytes atomic.Uint64
	base        atomic.Pointer[ledger.BaseCopy]

	turn     chan struct{} // holds a token while anything is fetched, and guards the rest
	peers    []*peer
	lastID   uint64
	pageSize int // the average in the last reply, by which requests are sized
}

// New returns a Fetcher for the operators in so many seats, less self (-1 for none). It dials each when first needed.
func New(l *ledger.Ledger, dial func(ctx context.Context, seat int) (transport.Conn, error), seats, self int, log *slog.Logger) *Fetcher {
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	f := &Fetcher{
		ledger: l, dial: dial, log: log, pageSize: ledger.MaxPage,
		replies: make(chan reply, seats*maxWindow), turn: make(chan struct{}, 1),
	}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	for i := range seats {
		if seat := (self + 1 + i) % seats; seat != self { // so that operators do not all turn to the same peer first
			f.peers = append(f.peers, &peer{seat: seat, window: 1, mostRest: mostRest})
		}
	}
	return f
}

// NewUpstream returns a Fetcher for so many mirrors, which may be fetching the same pages at the same time.
func NewUpstream(l *ledger.Ledger, dial func(ctx context.Context, mirror int) (transport.Conn, error), mirrors int, log *slog.Logger) *Fetcher {
	f := New(l, dial, mirrors, -1, log)
	for _, p := range f.peers {
		p.mostRest, p.alone = mostUpstreamRest, mirrors == 1
	}
	return f
}

// Reach returns nil once the ledger is at target, which the caller has verified, or later. It gives up only when ctx ends
// or the disk fails. What it has stored by then is kept.
func (f *Fetcher) Reach(ctx context.Context, target *cert.CertifiedCheckpoint) error {
	return f.inTurn(ctx, func() error {
		f.want.Store(target.Pages)
		for {
			if err := f.ledger.Advance(target); !errors.Is(err, ledger.ErrIncomplete) {
				return err
			}
			if err := f.download(ctx, &target.Checkpoint, f.ledger.Held); err != nil {
				return err
			}
		}
	})
}

// Fetch is Reach, but only adds the pages that the ledger lacks. It leaves the ledger at its checkpoint.
func (f *Fetcher) Fetch(ctx context.Context, target *cert.Checkpoint) error {
	return f.inTurn(ctx, func() error {
		f.want.Store(target.Pages)
		return f.download(ctx, target, f.ledger.Held)
	})
}

func (f *Fetcher) inTurn(ctx context.Context, fetch func() error) error {
	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if f.ctx.Err() != nil {
		return ErrClosed
	}
	return fetch()
}

// Progress returns the pages held, those of the current or last target, and the bytes of all pages ever received. The
// pages are a base's while one is fetched. Those of a history that has yet to be copied do not count as held.
func (f *Fetcher) Progress() (have, want, bytes uint64) {
	if base := f.base.Load(); base != nil {
		return base.Lacks(), base.Proof().Pages, f.bytes.Load()
	}
	floor := f.ledger.Floor()
	want = max(f.want.Load(), floor)
	return max(min(f.ledger.Held(), want), floor) - floor, want, f.bytes.Load()
}

// Servers returns how many peers have served pages since it was last called.
func (f *Fetcher) Servers() (count int) {
	for _, p := range f.peers {
		if p.served.Swap(false) {
			count++
		}
	}
	return count
}

// Close ends any Reach, and the connections.
func (f *Fetcher) Close() {
	f.cancel()
	f.turn <- struct{}{}
	f.links.Wait()
	<-f.turn
}
