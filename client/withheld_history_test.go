package client_test

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// The nearest servers answer every lookup, so the reader has no cause to leave them, but they show nobody a name's earlier versions.
func TestTheNearestServersCannotWithholdAHistory(t *testing.T) {
	for _, row := range []struct {
		mirrors, liars int
		silent         bool
	}{{liars: 4}, {liars: 4, silent: true}, {mirrors: 3}, {mirrors: 3, silent: true}} {
		t.Run(fmt.Sprintf("%+v", row), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				ctx, cluster, owner := start(t, inproc.Options{Operators: 13, Mirrors: row.mirrors, Wrap: tapped(func(s inproc.Server) tap {
					return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
						request, ok := m.(*wire.GetHistory)
						if !ok || s.Seat >= row.liars {
							return m
						}
						if !row.silent {
							conn.Send(&wire.History{ID: request.ID})
						}
						return nil
					}}
				})})
				first := must(owner.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified.Record
				must(owner.Transfer(ctx, first, sole(bob), alice))
				time.Sleep(3 * time.Second)

				reader := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					for _, o := range cluster.Genesis.Roster.Operators[row.liars:] {
						if o.Addrs[0] == addr {
							time.Sleep(30 * ms)
						}
					}
					return cluster.Dial(ctx, addr)
				}})
				for try := range 3 {
					if history, err := reader.History(ctx, "a.ark"); err != nil || len(history) != 2 {
						t.Errorf("try %d: %d versions, and %v", try, len(history), err)
					}
				}
			})
		})
	}
}

// The nearest mirrors show a history one version at a time, and each just before the reader would give up on them.
func TestTheNearestServersCannotDragOutAHistory(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, owner := start(t, inproc.Options{Mirrors: 3, Wrap: tapped(func(s inproc.Server) tap {
			return tap{out: func(conn transport.Conn, m wire.Message) wire.Message {
				page, ok := m.(*wire.History)
				if !ok || s.Mirror < 0 || len(page.Records) == 0 {
					return m
				}
				time.AfterFunc(900*ms, func() { conn.Send(&wire.History{ID: page.ID, Records: page.Records[:1]}) })
				return nil
			}}
		})})
		last := must(owner.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified.Record
		for last.Version < 20 {
			last = must(owner.Set(ctx, last, fmt.Append(nil, last.Version), alice)).Certified.Record
		}
		time.Sleep(3 * time.Second)
		ctx, cancel := context.WithTimeout(ctx, 15*time.Second) // as long as "ark history" waits
		defer cancel()
		if history, err := cluster.Client().History(ctx, "a.ark"); err != nil || len(history) != 20 {
			t.Errorf("%d versions, and %v", len(history), err)
		}
		if page, err := cluster.Client().Versions(ctx, "a.ark", last.Version, last.Digest()); err != nil || len(page) != 20 {
			t.Errorf("a page has %d versions, and %v", len(page), err)
		}
	})
}

// The liar has a place on the panel, and sends each version long before an honest operator's page can cross a slow link.
func TestALiarOnThePanelCannotDragOutAHistory(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, owner := start(t, inproc.Options{Wrap: tapped(func(s inproc.Server) tap {
			return tap{out: func(conn transport.Conn, m wire.Message) wire.Message {
				page, ok := m.(*wire.History)
				if !ok || len(page.Records) == 0 {
					return m
				}
				takes := 1200 * ms
				if s.Seat == 0 {
					page, takes = &wire.History{ID: page.ID, Records: page.Records[:1]}, 200*ms
				}
				time.AfterFunc(takes, func() { conn.Send(page) })
				return nil
			}}
		})})
		last := must(owner.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified.Record
		for last.Version < 50 {
			last = must(owner.Set(ctx, last, fmt.Append(nil, last.Version), alice)).Certified.Record
		}
		time.Sleep(3 * time.Second)
		ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
		defer cancel()
		if history, err := cluster.ClientWith(client.Config{Dial: nearestFirst(cluster, 1)}).History(ctx, "a.ark"); err != nil || len(history) != 50 {
			t.Errorf("%d versions, and %v", len(history), err)
		}
	})
}
