package epp_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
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

func TestARestoredGatewayJudgesADeleteByTheNewestServers(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "old.ark", ""))
	r.want(1000, domain("create", "new.ark", ""))
	r.want(1000, domain("create", "shop.ark", servers("ns.old.ark")))
	restore := r.backUp()
	r.want(1000, domain("update", "shop.ark", rem(servers("ns.old.ark"))))
	r.want(1000, domain("create", "blog.ark", ""))
	r.want(1000, domain("update", "blog.ark", add(servers("ns.new.ark"))))
	restore()
	r.want(2303, host("delete", "ns.old.ark", ""))
	r.want(2305, domain("delete", "new.ark", ""))
	r.want(1000, domain("delete", "old.ark", ""))
}

const healthy, cutOff = "example.ark", "example-dns.ark" // in shards 0 and 1

// besideASecondShard returns a gateway that hears nothing from shard 1 while deaf is set.
func besideASecondShard(t *testing.T, deaf *atomic.Bool) *registrar {
	cluster := inproc.Start(t, inproc.Options{Shards: 2})
	return join(t, cluster, "acme", func(r *registrar) {
		r.cfg.Client = cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := cluster.Dial(ctx, addr)
			if slices.ContainsFunc(cluster.Genesis.Roster.Operators, func(o roster.Operator) bool { return o.Addrs[1] == addr }) {
				return deafConn{conn, deaf}, err
			}
			return conn, err
		}})
	})
}

func TestADeleteSeesAnUpdateInAShardThatNoLongerAnswers(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "epp-delete-beside-a-paused-shard", "the delete is taken")
	var deaf atomic.Bool
	defer deaf.Store(false)
	r := besideASecondShard(t, &deaf)
	r.want(1000, domain("create", healthy, ""))
	r.want(1000, domain("create", cutOff, ""))
	r.want(1000, domain("create", "blog.ark", ""))
	r.want(1000, domain("delete", "blog.ark", "")) // The gateway has now read both feeds.
	deaf.Store(true)
	must(r.reader.Set(t.Context(), r.record(cutOff), []byte("@ NS ns."+healthy+".\n"), r.cfg.Key))
	if reply := must(r.session.Send(domain("delete", healthy, ""))); reply.Code < 2000 {
		t.Errorf("the delete is taken, with %d", reply.Code)
	}
}

func TestAShardThatGoesDownStopsNoDeleteInAnother(t *testing.T) {
	t.Parallel()
	var deaf atomic.Bool
	defer deaf.Store(false)
	r := besideASecondShard(t, &deaf)
	r.want(1000, domain("create", healthy, ""))
	r.want(1000, domain("create", cutOff, ""))
	r.want(1000, domain("delete", cutOff, ""))
	deaf.Store(true)
	r.want(1000, domain("delete", healthy, ""))

	// A gateway that has not read that shard since it started may have forgotten a name server that it has confirmed.
	r.want(1000, domain("create", healthy, ""))
	r.restart(func() { r.cfg.Timeout = 5 * time.Second })
	r.want(2400, domain("delete", healthy, ""))
}

func TestARestoredGatewayDeletesNoHostOfANewerDomain(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, domain("create", "blog.ark", ""))
	r.want(1000, host("create", "ns.shop.ark", "<addr>192.0.2.1</addr>"))
	restore := r.backUp()
	r.want(1000, domain("update", "blog.ark", add(hostObjects("ns.shop.ark"))))
	restore()
	r.want(2305, host("delete", "ns.shop.ark", ""))
}

// A pageDropper keeps a server from giving out pages of the ledger while it is told to.
type pageDropper struct {
	transport.Conn
	drops *atomic.Bool
}

func (c pageDropper) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		if _, ok := m.(*wire.GetPages); !ok || !c.drops.Load() {
			return m, err
		}
	}
}

func TestADeleteNeedsTheFeedOfItsOwnShard(t *testing.T) {
	t.Parallel()
	var drops atomic.Bool
	r := join(t, inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return pageDropper{conn, &drops} }
	}}), "acme")
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, domain("create", "blog.ark", ""))
	r.want(1000, domain("delete", "blog.ark", "")) // This waits for the feed.
	drops.Store(true)
	must(r.reader.Claim(t.Context(), "bulk.ark", record.Sole(r.cfg.Key.Public()), []byte("@ NS ns.shop.ark.\n"), r.cfg.Key))
	r.want(2400, domain("delete", "shop.ark", ""))
}

func TestADeleteSeesAnUpdateThatWasSavedJustBeforeIt(t *testing.T) {
	r := newRegistrar(t)
	must(r.reader.Claim(t.Context(), "bulk.ark", record.Sole(r.cfg.Key.Public()), nil, r.cfg.Key))
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, domain("create", "blog.ark", ""))
	r.want(1000, domain("delete", "blog.ark", "")) // The gateway is no longer one that has just started.
	must(r.reader.Set(t.Context(), r.record("bulk.ark"), []byte("@ NS ns.shop.ark.\n"), r.cfg.Key))
	r.want(2305, domain("delete", "shop.ark", ""))
}

// A proposalDropper stops the log while it is told to.
type proposalDropper struct {
	transport.Conn
	drops *atomic.Bool
}

func (c proposalDropper) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		if _, ok := m.(*wire.Proposal); !ok || !c.drops.Load() {
			return m, err
		}
	}
}

func TestADeleteSeesAnUpdateThatWasSavedWhileTheLogStoodStill(t *testing.T) {
	t.Parallel()
	var drops atomic.Bool
	r := join(t, inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return proposalDropper{conn, &drops} }
	}}), "acme")
	must(r.reader.Claim(t.Context(), "bulk.ark", record.Sole(r.cfg.Key.Public()), nil, r.cfg.Key))
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, domain("create", "blog.ark", ""))
	r.want(1000, domain("delete", "blog.ark", "")) // The feed cannot be read in a standstill unless it has all the claims.
	r.restart(func() { r.cfg.Timeout = 15 * time.Second })
	drops.Store(true)
	must(r.reader.Set(t.Context(), r.record("bulk.ark"), []byte("@ NS ns.shop.ark.\n"), r.cfg.Key))
	if reply := must(r.session.Send(domain("delete", "shop.ark", ""))); reply.Code < 2000 {
		t.Errorf("the delete is taken, with %d", reply.Code)
	}
	drops.Store(false)
	dnstest.Eventually(t, "the delete is judged", func() bool {
		code := must(r.session.Send(domain("delete", "shop.ark", ""))).Code
		if code < 2000 {
			t.Fatalf("the delete is taken as the log goes on, with %d", code)
		}
		return code == 2305
	})
}

func TestAnUpdateWaitsForTheFeedOnceHoweverManyServersItRemoves(t *testing.T) {
	r := newRegistrar(t)
	var names []string
	for _, letter := range "abcdefghijklm" {
		names = append(names, string(letter)+".shop.ark")
	}
	r.want(1000, domain("create", "shop.ark", "<ns>"+epptest.Each("<hostAttr><hostName>%s</hostName><hostAddr>192.0.2.1</hostAddr></hostAttr>", names...)+"</ns>"))
	r.restart(func() { r.cfg.Timeout = 11 * time.Second })
	r.want(1000, domain("update", "shop.ark", rem(servers(names...))))
}
