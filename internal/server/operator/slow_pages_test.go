package operator_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A hoard makes it seem that only a liar has one checkpoint, as if it had completed the certificate for itself alone. Honest peers
// then serve no page towards that checkpoint, however old the page is. The liar serves just enough not to be given up.
type hoard struct {
	sync.Mutex
	pages  uint64
	next   uint64 // the first that the victim lacks
	served time.Time
}

// A hoarding is a connection of an honest peer, or of the liar.
type hoarding struct {
	transport.Conn
	*hoard
	lies bool
}

func (h hoarding) Recv() (wire.Message, error) {
	m, err := h.Conn.Recv()
	h.Lock()
	defer h.Unlock()
	if get, ok := m.(*wire.GetPages); ok && get.Size == h.pages {
		if h.lies && get.First == h.next && time.Since(h.served) > 7*time.Second {
			h.served = time.Now()
		} else {
			get.Count = 0
		}
	}
	return m, err
}

func (h hoarding) Send(m wire.Message) {
	if pages, ok := m.(*wire.Pages); ok {
		h.Lock()
		h.next += uint64(len(pages.Pages))
		h.Unlock()
	}
	h.Conn.Send(m)
}

func TestALiarThatTricklesPagesDoesNotKeepAnOperatorFromCatchingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := new(hoard)
		c := inproc.StartSimulated(t, inproc.Options{Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn { return hoarding{conn, h, s.Seat == 0} }
		}})
		pages := fillLedger(t, c, 2500)
		h.Lock()
		h.pages, h.next = pages, 0
		h.Unlock()
		c.Wipe(3)
		c.Restart(3)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		time.Sleep(2 * time.Second) // It has taken the bait. The honest peers get another checkpoint, which they do serve.
		key := record.GenerateKey()
		if _, err := c.Client().Claim(ctx, "a.ark", record.Sole(key.Public()), nil, key); err != nil {
			t.Fatal(err)
		}
		if err := c.AwaitLive(ctx); err != nil {
			s := c.Client().Status(t.Context())[3]
			t.Fatalf("after a minute the operator is %s, and has %d of %d pages", s.State, s.PagesHave, s.PagesWant)
		}
	})
}

// An absence is a connection of an operator that hears nothing for a while.
type absence struct {
	transport.Conn
	away *atomic.Bool
}

func (a absence) Recv() (wire.Message, error) {
	m, err := a.Conn.Recv()
	if a.away.Load() {
		a.Close()
		return nil, net.ErrClosed
	}
	return m, err
}

func TestPeersThatServedAnEarlierCatchUpDoNotCountForABait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, away := new(hoard), new(atomic.Bool)
		c := inproc.StartSimulated(t, inproc.Options{Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn {
				if s.Seat == 3 {
					return absence{conn, away}
				}
				return hoarding{conn, h, s.Seat == 0}
			}
		}})
		earlier := fillLedger(t, c, 700)
		c.Wipe(3)
		c.Restart(3)
		time.Sleep(10 * time.Second)
		away.Store(true)
		pages := fillLedgerFrom(t, c, 700, 1700)
		h.Lock()
		h.pages, h.next = pages, earlier
		h.Unlock()
		away.Store(false)
		observer, key := c.Client(), record.GenerateKey()
		isBaited := func() bool { return observer.Status(t.Context())[3].PagesWant == pages }
		for back := time.Now(); !isBaited(); time.Sleep(100 * time.Millisecond) {
			if time.Since(back) > time.Minute {
				t.Fatal("the operator has not taken the bait")
			}
		}
		limit := time.After(15 * time.Second)
		if _, err := observer.Claim(t.Context(), "a.ark", record.Sole(key.Public()), nil, key); err != nil {
			t.Fatal(err)
		}
		if <-limit; isBaited() {
			t.Error("after 15 s the operator still waits for pages that only the liar serves")
		}
	})
}
