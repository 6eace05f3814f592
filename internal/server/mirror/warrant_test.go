package mirror_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/internal/server/relay"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

func TestARelayOutlivesItsWarrantOnlyIfItsOperatorListsIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		left                    time.Duration // of the warrant that the relay is given
		listed, revoked, stored bool
		relays, renews          bool
	}{
		"expiring":        {left: 5 * time.Second, listed: true, relays: true, renews: true},
		"expired":         {left: -time.Hour, listed: true, relays: true, renews: true},
		"still young":     {left: 50 * time.Minute, listed: true, relays: true},
		"not listed":      {left: 5 * time.Second},
		"revoked":         {left: 5 * time.Second, listed: true, revoked: true},
		"renewed earlier": {left: -time.Hour, stored: true, relays: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c, key := inproc.StartSimulated(t, inproc.Options{}), record.GenerateKey()
				sign := func(left time.Duration) *warrant.Warrant {
					return warrant.Warrant{Mirror: key.Public(), Expires: uint64(time.Now().Add(left).Unix())}.Sign(c.Genesis.ID(), c.Keys[0])
				}
				c.Stop(0)
				own, listener := c.Listen(), c.Listen()
				o := must(operator.New(operator.Config{
					Genesis: c.Genesis, Key: c.Keys[0], FS: c.Disks[0][0], Listener: own, Dial: c.Dial,
					Renew: func(asker record.PublicKey) *warrant.Warrant {
						if test.listed && asker == key.Public() {
							return sign(time.Hour)
						}
						return nil
					},
				}))
				if test.revoked {
					o.RevokeRelays(key.Public())
				}
				var kept atomic.Bool
				cfg := mirror.Config{
					Genesis: c.Genesis, FS: func(int) disk.FS { return faultfs.NewMemory() }, Listener: listener, Limits: admit.Default(),
					Seat:        relay.NewSeat(key, sign(test.left), 1, c.Genesis.Roster.Size()),
					KeepWarrant: func(*warrant.Warrant) error { kept.Store(true); return nil },
					Dial: func(ctx context.Context, addr string) (net.Conn, error) {
						if addr == c.Genesis.Roster.Operators[0].Addrs[0] {
							addr = own.Addr().String()
						}
						return c.Dial(ctx, addr)
					},
				}
				if test.stored {
					cfg.Renewed = sign(time.Hour)
				}
				ctx, stop := context.WithCancel(t.Context())
				var servers sync.WaitGroup
				defer servers.Wait()
				defer stop()
				servers.Go(func() { o.Run(ctx) })
				servers.Go(func() { mirror.Run(ctx, cfg) })
				time.Sleep(15 * time.Second)

				conn, err := transport.Dialer{Registry: c.Genesis.ID(), TCP: c.Dial}.DialSeat(ctx, listener.Addr().String(), 0, c.Keys[0].Public())
				if err == nil {
					conn.Close()
				}
				if hasUplink := cfg.Seat.Shards[0].Operator() != nil; hasUplink != test.relays || (err == nil) != test.relays || kept.Load() != test.renews {
					t.Errorf("it has an uplink: %t; it has stored a new warrant: %t; a client that takes it for the seat gets %v", hasUplink, kept.Load(), err)
				}
			})
		})
	}
}
