package catchup

import (
	"bytes"
	"context"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

const (
	// borrowPatience is how long a peer may take over one excerpt of its file of pages, and at first over all of them.
	// A misplaced page may be found only by comparing two whole files, so the time for all of them doubles with each
	// round. Liars then waste only a few times what an honest peer needs.
	borrowPatience, longestBorrowing = 8 * time.Second, 24 * time.Hour
	// refusedPause is the least wait after a peer has refused an excerpt for the moment.
	refusedPause = 100 * time.Millisecond
)

// borrow compares the ledger's file of pages with that of one peer after another, for as long as the ledger is Adrift
// and cannot tell its damaged pages.
func (f *Fetcher) borrow(ctx context.Context, patience time.Duration) error {
	for _, p := range f.peers {
		if ctx.Err() != nil || !f.ledger.Adrift() {
			break
		}
		if err := f.borrowFrom(ctx, p.seat, patience); err != nil {
			return err
		}
	}
	return nil
}

func (f *Fetcher) borrowFrom(ctx context.Context, seat int, patience time.Duration) error {
	lending, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var conn transport.Conn
	return f.ledger.Borrow(ctx, func(position int64) []byte {
		defer time.AfterFunc(min(patience, borrowPatience), giveUp).Stop()
		defer func(began time.Time) { patience -= time.Since(began) }(time.Now())
		if conn != nil { // The peer may have closed it while the ledger read its own file.
			if data, err := excerpt(lending, conn, position); err == nil {
				return data
			}
			conn.Close()
		}
		if lending.Err() != nil {
			return nil
		}
		dialled, err := f.dial(lending, seat)
		if err != nil {
			return nil
		}
		conn = dialled
		context.AfterFunc(lending, func() { dialled.Close() })
		data, _ := excerpt(lending, conn, position)
		return data
	})
}

// excerpt returns what a peer says that its file of pages holds from a position on, which may be nothing.
func excerpt(ctx context.Context, conn transport.Conn, position int64) ([]byte, error) {
	request := &wire.GetPages{ID: 1, First: uint64(position), Size: wire.Unproven}
	for conn.Send(request); ; {
		m, err := conn.Recv()
		if err != nil {
			return nil, err
		}
		switch m := m.(type) {
		case *wire.Pages:
			return bytes.Join(m.Pages, nil), nil
		case *wire.Refusal:
			if m.Reason != wire.Overloaded {
				return nil, nil
			}
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(max(time.Duration(m.RetryMS)*time.Millisecond, refusedPause)):
				conn.Send(request)
			}
		}
	}
}
