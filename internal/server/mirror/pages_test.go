package mirror

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

type sink struct {
	transport.Conn
	sent chan wire.Message
}

func (s *sink) Send(m wire.Message) { s.sent <- m }

// imported returns a ledger of about 4 MB.
func imported(t *testing.T) *ledger.Ledger {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	operators := make([]roster.Operator, 4)
	for i := range operators {
		key := record.GenerateKey()
		operators[i] = roster.Operator{Key: key.Public(), SealingKey: roster.SealingKeyOf(key), OfflineKey: record.GenerateKey().Public(), Addrs: []string{"unused"}}
	}
	first, err := roster.New("test", operators)
	check(err)
	genesis, fs, key := &roster.Genesis{Roster: first}, faultfs.NewMemory(), record.GenerateKey()
	im := ledger.NewImport(fs, 0)
	for i := range 1000 {
		r, err := record.Content{Name: fmt.Sprintf("n%d.ark", i), Version: 1, Owner: record.Sole(key.Public()), Data: make([]byte, record.MaxData)}.Sign(genesis.ID(), nil, key)
		check(err)
		check(im.Add(r))
	}
	start, err := im.Finish()
	check(err)
	genesis.Imported = []record.Digest{start.Digest()}
	l, err := ledger.Open(fs, cert.NewVerifier(genesis), 0)
	check(err)
	return l
}

func TestAFollowerDoesNotWaitBehindABulkDownload(t *testing.T) {
	l := imported(t)
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 1 << 20
		p, size := newPages(l, perSecond), l.Checkpoint().Pages
		p.sizes = []uint64{size - 1}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go p.serve(ctx, &p.newest)
		go p.serve(ctx, &p.bulk)

		bulk, follower, began := &sink{sent: make(chan wire.Message, 64)}, &sink{sent: make(chan wire.Message, 1)}, time.Now()
		var source admit.Source
		for range cap(bulk.sent) {
			p.enqueue(bulk, &source, &wire.GetPages{Count: size, Size: size})
		}
		synctest.Wait()
		p.enqueue(follower, &source, &wire.GetPages{First: size - 1, Count: 1, Size: size})
		if reply := (<-follower.sent).(*wire.Pages); len(reply.Pages) != 1 || time.Since(began) > 0 {
			t.Fatalf("the follower had %d pages after %v", len(reply.Pages), time.Since(began))
		}
		bytes := 0
		for range cap(bulk.sent) { // each is served or refused
			if reply, ok := (<-bulk.sent).(*wire.Pages); ok {
				for _, page := range reply.Pages {
					bytes += len(page)
				}
			}
		}
		if most := 2*ledger.MaxRange + int(longestDelay.Seconds())*perSecond; bytes > most || bytes < most/2 {
			t.Fatalf("%d bytes were served, where the budget allows %d", bytes, most)
		}
	})
}

// At a seat with relays, strangers have an eighth of the budget. If they paid for half of each byte that a peer draws, one liar, or one
// long catch-up, would run up a debt that kept every uncertified mirror waiting for four times as long.
func TestAPeerThatDrawsPagesLeavesStrangersAPartOfASmallBudget(t *testing.T) {
	l := imported(t)
	synctest.Test(t, func(t *testing.T) {
		const perSecond, seconds = 8 << 20, 20
		peers, strangers, size := newPages(l, perSecond), newPages(l, perSecond/8), l.Checkpoint().Pages
		peers.yielding = []*pagesQueue{&strangers.bulk}
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(seconds*time.Second, cancel) // A limiter does not wait beyond a deadline.
		draw := func(p *pages) (bytes int) {
			go p.serve(ctx, &p.bulk)
			conn, source := &sink{sent: make(chan wire.Message, 1)}, new(admit.Source)
			for ctx.Err() == nil {
				p.enqueue(conn, source, &wire.GetPages{Count: 1, Size: size})
				select {
				case <-ctx.Done():
				case m := <-conn.sent:
					if reply, served := m.(*wire.Pages); served {
						bytes += len(reply.Pages[0])
					}
				}
			}
			return bytes
		}
		go draw(peers)
		if bytes, budget := draw(strangers), seconds*perSecond/8; bytes < budget/3 || bytes > budget*2/3 {
			t.Errorf("a stranger was served %d bytes, of a budget of %d", bytes, budget)
		}
	})
}
