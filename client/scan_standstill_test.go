package client_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestAScanHasATransferThatWasSavedInAStandstillOrFails(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var stalled atomic.Bool
		dropBlocks := func(_ transport.Conn, m wire.Message) wire.Message {
			if _, isBlock := m.(*wire.Proposal); isBlock && stalled.Load() {
				return nil
			}
			return m
		}
		ctx, _, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap { return tap{out: dropBlocks} })})
		first := must(c.Claim(ctx, "shop.ark", sole(alice), nil, alice)).Certified.Record
		time.Sleep(3 * time.Second)
		stalled.Store(true)
		must(c.Transfer(ctx, first, sole(bob), alice))
		scan := func(patience time.Duration) (*client.Listing, error) {
			return c.ScanNames(ctx, &client.Scan{Keys: []record.PublicKey{bob.Public()}, MaxGiven: 10}, patience, func(int) {})
		}
		if listing, err := scan(5 * time.Second); !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("in a standstill, got %+v, %v", listing, err)
		}
		time.AfterFunc(4*time.Second, func() { stalled.Store(false) })
		if listing := must(scan(time.Minute)); len(listing.Given) != 1 {
			t.Errorf("after it, got %+v", listing)
		}
	})
}
