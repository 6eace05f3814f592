package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Version 2 is a release. The mirrors show a page without it to a gateway that reads ahead, and so has no digest to check that page by.
func TestAForgedPageThatIsReadAheadDoesNotHideARelease(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var forged atomic.Pointer[[]*record.Record]
		cluster := inproc.StartSimulated(t, inproc.Options{Mirrors: 3, Wrap: tapped(func(s inproc.Server) tap {
			return tap{out: func(_ transport.Conn, m wire.Message) wire.Message {
				if page, ok := m.(*wire.History); ok && s.Mirror >= 0 && len(page.Records) == 2 {
					return &wire.History{ID: page.ID, Records: *forged.Load()}
				}
				return m
			}}
		})})
		ctx, c := t.Context(), cluster.Client()
		first := must(c.Claim(ctx, "plan.ark", sole(alice), nil, alice)).Certified.Record
		forgery := must(first.Next().Sign(cluster.Genesis.ID(), first, alice))
		forged.Store(&[]*record.Record{forgery, first})
		must(c.Release(ctx, first, alice))
		newest := must(c.Claim(ctx, "plan.ark", sole(bob), nil, bob)).Certified.Record
		for newest.Version < 3+wire.MaxHistory {
			newest = must(c.Set(ctx, newest, fmt.Append(nil, newest.Version), bob)).Certified.Record
		}
		time.Sleep(3 * time.Second)

		gateway := cluster.ClientWith(client.Config{Dial: overSlowLink(cluster, 10_000)})
		if page := must(gateway.Versions(forwarding.Unlinked(ctx), "plan.ark", 2, record.Digest{})); page[0].Digest() != forgery.Digest() {
			t.Fatal("the gateway is not shown the forgery")
		}
		if inForce, err := zone.NewHistories(gateway).InForce(ctx, zone.Include{Name: "plan.ark", Since: 1}, newest); inForce || err != nil {
			t.Errorf("the line is in force: %t, %v", inForce, err)
		}
	})
}
