package epp_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestADeleteFindsAUserThatNoCommandHasNamed(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, host("create", "ns.shop.ark", "<addr>192.0.2.1</addr>"))
	must(r.reader.Claim(t.Context(), "bulk.ark", record.Sole(r.cfg.Key.Public()), []byte("@ NS ns.shop.ark.\n"), r.cfg.Key))
	r.want(2305, domain("delete", "shop.ark", ""))
	r.want(2305, host("delete", "ns.shop.ark", ""))
	r.restart(r.loseDisk)
	r.want(2305, domain("delete", "shop.ark", ""))

	must(r.reader.Set(t.Context(), r.record("bulk.ark"), nil, r.cfg.Key))
	r.want(1000, domain("delete", "shop.ark", ""))
}

// A lookupHolder keeps a server from answering lookups of one name until it is released, and lets other requests pass.
type lookupHolder struct {
	transport.Conn
	name           record.NameHash
	holds, hasHeld *atomic.Bool
}

func (c lookupHolder) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		if ask, ok := m.(*wire.Ask); !ok || !slices.Contains(ask.Names, c.name) || !c.holds.Load() {
			return m, err
		}
		c.hasHeld.Store(true)
	}
}

func TestNoDomainGetsAServerInOneThatIsDeletedDuringItsUpdate(t *testing.T) {
	t.Parallel()
	var holds, hasHeld atomic.Bool
	r := join(t, inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn {
			return &lookupHolder{conn, record.HashName("slow.ark"), &holds, &hasHeld}
		}
	}}), "acme")
	stranger := record.GenerateKey()
	must(r.reader.Claim(t.Context(), "slow.ark", record.Sole(stranger.Public()), nil, stranger))
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, domain("create", "blog.ark", ""))

	// The update finds that shop.ark has an owner, and then waits for slow.ark.
	other := must(r.LogIn())
	holds.Store(true)
	must(0, epp.WriteFrame(other, []byte(domain("update", "blog.ark", add(servers("ns.shop.ark", "ns.slow.ark"))))))
	dnstest.Eventually(t, "the update looks slow.ark up", hasHeld.Load)
	r.want(1000, domain("delete", "shop.ark", ""))
	holds.Store(false)
	if reply := must(other.Receive()); reply.Code < 2000 {
		t.Errorf("the update gets %d", reply.Code)
	}
	r.wantServed("blog.ark")
}
