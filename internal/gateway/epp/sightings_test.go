package epp_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// awaitFeed returns once the first shard's feed has a name's newest version. A gateway that starts later reads that
// before it deletes anything.
func (r *registrar) awaitFeed(name string) {
	newest, cursor := r.record(name).Digest(), client.Cursor("")
	dnstest.Eventually(r.TB.(*testing.T), "the feed has "+name, func() bool {
		records, next, err := r.reader.ChangesIn(r.Context(), 0, cursor)
		if err == nil {
			cursor = next
		}
		return slices.ContainsFunc(records, func(r *record.Record) bool { return r.Digest() == newest })
	})
}

func TestADeleteFindsAUserThatNoCommandHasNamed(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, host("create", "ns.shop.ark", "<addr>192.0.2.1</addr>"))
	must(r.reader.Claim(t.Context(), "bulk.ark", record.Sole(r.cfg.Key.Public()), []byte("@ NS ns.shop.ark.\n"), r.cfg.Key))
	r.restart(func() { r.awaitFeed("bulk.ark") })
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
	r.awaitFeed("blog.ark")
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

// besideASilentShard returns a gateway that has read both feeds, and then hears nothing from shard 1 until deaf is
// cleared.
func besideASilentShard(t *testing.T) (*registrar, *atomic.Bool) {
	t.Parallel()
	deaf := new(atomic.Bool)
	r := besideASecondShard(t, deaf)
	t.Cleanup(func() { deaf.Store(false) })
	for _, name := range []string{healthy, cutOff, "blog.ark"} {
		must(r.reader.Claim(t.Context(), name, record.Sole(r.cfg.Key.Public()), nil, r.cfg.Key))
	}
	r.want(1000, domain("delete", "blog.ark", ""))
	deaf.Store(true)
	return r, deaf
}

func TestADeleteThatMissesAUserInASilentShardGivesItToNoStranger(t *testing.T) {
	r, _ := besideASilentShard(t)
	must(r.reader.Set(t.Context(), r.record(cutOff), []byte("@ NS ns."+healthy+".\n"), r.cfg.Key))
	r.want(2400, domain("delete", healthy, ""))
	r.wantServed(cutOff, cutOff+". NS ns."+healthy+".")

	must(r.reader.Release(t.Context(), r.record(healthy), r.cfg.Key))
	stranger := record.GenerateKey()
	must(r.reader.Claim(t.Context(), healthy, record.Sole(stranger.Public()), []byte("ns A 192.0.2.66\n"), stranger))
	r.wantServed(cutOff)
}

func TestAShardThatGoesDownPutsOffOnlyTheDeletesInAnother(t *testing.T) {
	r, deaf := besideASilentShard(t)
	if said := r.want(2400, domain("delete", healthy, "")).Get("msg"); !strings.Contains(said, "shard 1") {
		t.Errorf("the reply says %q", said)
	}
	r.wantVersion(healthy, 1)
	r.want(1000, domain("update", healthy, add(servers("a.example.net"))))
	deaf.Store(false)
	r.restart(func() { r.cfg.Client = r.cluster.Client() })
	r.want(1000, domain("delete", healthy, ""))
}

func TestADeleteSeesAnUpdateThatWasSavedJustBeforeIt(t *testing.T) {
	r := newRegistrar(t)
	for _, name := range []string{"host.ark", "user.ark", "blog.ark"} {
		r.want(1000, domain("create", name, ""))
	}
	r.want(1000, host("create", "ns.host.ark", "<addr>192.0.2.1</addr>"))
	r.want(1000, domain("delete", "blog.ark", "")) // The gateway has now read the feed.
	must(r.reader.Set(t.Context(), r.record("user.ark"), []byte("@ NS ns.host.ark.\n"), r.cfg.Key))
	r.want(2305, domain("delete", "host.ark", ""))
}

func TestADeleteSeesAnUpdateThatWasSavedWhileTheLogStoodStill(t *testing.T) {
	t.Parallel()
	var stalled atomic.Bool
	r := join(t, inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return stallingConn{conn, &stalled} }
	}}), "acme")
	for _, name := range []string{"host.ark", "user.ark", "blog.ark"} {
		r.want(1000, domain("create", name, ""))
	}
	r.want(1000, domain("delete", "blog.ark", ""))
	stalled.Store(true)
	must(r.reader.Set(t.Context(), r.record("user.ark"), []byte("@ NS ns.host.ark.\n"), r.cfg.Key))
	defer time.AfterFunc(4*time.Second, func() { stalled.Store(false) }).Stop()
	r.want(2305, domain("delete", "host.ark", ""))
}

// A stallingConn drops a leader's blocks while stalled is set.
type stallingConn struct {
	transport.Conn
	stalled *atomic.Bool
}

func (c stallingConn) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		if _, isBlock := m.(*wire.Proposal); !isBlock || !c.stalled.Load() {
			return m, err
		}
	}
}

func TestARestoredGatewayDeletesNoHostOfANewerDomain(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, domain("create", "blog.ark", ""))
	r.want(1000, host("create", "ns.shop.ark", "<addr>192.0.2.1</addr>"))
	restore := r.backUp()
	r.want(1000, domain("update", "blog.ark", add(hostObjects("ns.shop.ark"))))
	r.awaitFeed("blog.ark")
	restore()
	r.want(2305, host("delete", "ns.shop.ark", ""))
}

func TestTheEndOfAHoldGivesADomainToNoStranger(t *testing.T) {
	r, hoster, stranger := newRegistrar(t), record.GenerateKey(), record.GenerateKey()
	for _, name := range []string{"gone.ark", "stays.ark"} {
		must(r.reader.Claim(t.Context(), name, record.Sole(hoster.Public()), nil, hoster))
	}
	r.want(1000, domain("create", "shop.ark", servers("ns.gone.ark", "ns.stays.ark")))
	r.want(1000, domain("update", "shop.ark", add(status("clientHold"))))
	must(r.reader.Release(t.Context(), r.record("gone.ark"), hoster))
	must(r.reader.Claim(t.Context(), "gone.ark", record.Sole(stranger.Public()), nil, stranger))
	r.restart(r.loseDisk)
	r.want(1000, domain("update", "shop.ark", rem(status("clientHold"))))
	r.wantServed("shop.ark", "shop.ark. NS ns.stays.ark.")

	if said := r.want(1000, domain("info", "shop.ark", ""), "status@s=ok").Get("msg"); !strings.Contains(said, "ns.gone.ark is not served") {
		t.Errorf("the reply says %q", said)
	}
	r.want(2306, domain("update", "shop.ark", add(servers("ns2.gone.ark"))))
	r.want(2306, domain("update", "shop.ark", add(servers("ns.gone.ark"))+rem(servers("ns.gone.ark"))))
	r.want(1000, domain("update", "shop.ark", rem(servers("ns.gone.ark"))))
	r.want(1000, domain("update", "shop.ark", add(servers("ns.gone.ark"))))
	r.wantServed("shop.ark", "shop.ark. NS ns.stays.ark.", "shop.ark. NS ns.gone.ark.")

	must(r.reader.Release(t.Context(), r.record("gone.ark"), stranger))
	must(r.reader.Release(t.Context(), r.record("stays.ark"), hoster))
	r.want(1000, domain("info", "shop.ark", ""), "status@s=serverHold")
}
