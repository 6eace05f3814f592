package catchup

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
)

// A link is one connection to a peer. Its goroutine verifies what comes, so that only good pages wait in memory.
type link struct {
	peer  *peer
	close context.CancelFunc

	mu      sync.Mutex
	conn    transport.Conn // nil while dialling
	waiting []*request
}

// A request is a GetPages that has not been answered.
type request struct {
	wire.GetPages
	target *cert.Checkpoint
	sent   time.Time
}

// A reply is what became of a request or, if there is no request, of the link.
type reply struct {
	link    *link
	request *request
	at      time.Time
	pages   ledger.Range
	err     error
	retry   time.Duration // as a refusal advises
}

var errRefused = errors.New("refused, or lacks some of the pages")

func (f *Fetcher) connect(p *peer) *link {
	ctx, cancel := context.WithCancel(f.ctx)
	l := &link{peer: p, close: cancel}
	f.links.Go(func() {
		defer cancel()
		err := f.serve(ctx, l)
		f.report(reply{link: l, at: time.Now(), err: err})
	})
	return l
}

func (f *Fetcher) report(r reply) {
	select {
	case f.replies <- r:
	case <-f.ctx.Done():
	}
}

// serve dials, and reports replies until the connection fails or the peer lies.
func (f *Fetcher) serve(ctx context.Context, l *link) error {
	conn, err := f.dial(ctx, l.peer.seat)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	l.start(conn)
	// Limit the messages that were not asked for. They may be large, and a liar could send them without end.
	unasked := admit.NewBudgetWithBurst(1, 32)
	for {
		m, err := conn.Recv()
		if err != nil {
			return err
		}
		r := reply{link: l, at: time.Now(), err: errRefused}
		switch m := m.(type) {
		case *wire.Refusal:
			r.request, r.retry = l.take(m.ID), time.Duration(m.RetryMS)*time.Millisecond
		case *wire.Pages:
			for _, page := range m.Pages {
				f.bytes.Add(uint64(len(page)))
			}
			r.request = l.take(m.ID)
			if r.request == nil {
				return errors.Join(cert.ErrInvalid, errors.New("pages that were not asked for"))
			}
			if len(m.Pages) > 0 {
				r.pages, r.err = ledger.Verify(r.request.target, r.request.First, m)
				if r.err != nil {
					return r.err
				}
				if uint64(len(m.Pages)) < r.request.Count && !r.pages.Full() {
					r.err = errRefused // Otherwise a peer could slow everything down by sending one true page at a time.
				}
			}
		}
		if r.request != nil {
			f.report(r)
		} else if err := unasked.Wait(ctx); err != nil {
			return err
		}
	}
}

// start sends what was requested while dialling.
func (l *link) start(conn transport.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn = conn
	for _, r := range l.waiting {
		conn.Send(&r.GetPages)
	}
}

func (l *link) send(r *request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, r)
	if l.conn != nil {
		l.conn.Send(&r.GetPages)
	}
}

func (l *link) take(id uint64) *request {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, r := range l.waiting {
		if r.ID == id {
			l.waiting = append(l.waiting[:i], l.waiting[i+1:]...)
			return r
		}
	}
	return nil
}
