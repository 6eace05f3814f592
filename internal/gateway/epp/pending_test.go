package epp_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// stallClaims restarts a gateway with a short timeout, and keeps its claims from leaving, as a lack of allowance would.
func (r *registrar) stallClaims() {
	r.restart(func() {
		r.cfg.Timeout = time.Second
		r.cfg.Client = r.cluster.ClientWith(client.Config{BeforeSend: func(signed *record.Record) error {
			if signed.Version == 1 {
				<-r.Context().Done()
			}
			return nil
		}})
	})
}

func TestAWaitingCreateDoesNotMakeAStrangersNameOurs(t *testing.T) {
	r, stranger := newRegistrar(t), record.GenerateKey()
	r.stallClaims()
	r.want(1001, domain("create", "shop.ark", ""))
	r.await(1000, domain("info", "shop.ark", ""), "status@s=pendingCreate inactive", "clID=acme")
	must(r.reader.Claim(t.Context(), "shop.ark", record.Sole(stranger.Public()), []byte("@ NS a.example.net.\n"), stranger))
	r.await(1000, domain("info", "shop.ark", ""), "status@s=ok", "clID="+stranger.Public().Checksummed()[:16], "hostObj=a.example.net")
}

func TestAWaitingCreateWhoseNameIsTakenDoesNotStopPoll(t *testing.T) {
	r, stranger := newRegistrar(t), record.GenerateKey()
	r.want(1000, domain("create", "blog.ark", ""))
	r.stallClaims()
	r.want(1001, domain("create", "shop.ark", ""))
	must(r.reader.Claim(t.Context(), "shop.ark", record.Sole(stranger.Public()), nil, stranger))
	var claims sync.WaitGroup
	for i := range 320 { // They fill more than one batch of the feed.
		claims.Go(func() {
			must(r.reader.Claim(t.Context(), fmt.Sprint("filler", i), record.Sole(stranger.Public()), fmt.Appendf(nil, ";%4000d", i), stranger))
		})
	}
	claims.Wait()
	must(r.reader.Release(t.Context(), r.record("blog.ark"), r.cfg.Key))
	r.wantMessage("blog.ark has been released")
}

func TestWaitingCreatesLeaveRoomForOtherWrites(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", withCode))
	r.stallClaims()
	r.server.SetRoom(1)
	r.want(1001, domain("create", "blog.ark", ""))
	r.want(2400, domain("create", "wiki.ark", ""))
	r.await(1000, domain("update", "shop.ark", chg("<authInfo><null/></authInfo>")))
}

func TestACreateThatCouldNotLeaveIsSentAgainOnceItIsPending(t *testing.T) {
	var isReachable atomic.Bool
	answered := make(chan struct{})
	r := newRegistrar(t, func(r *registrar) {
		r.cfg.Timeout = 500 * time.Millisecond
		r.cfg.Client = r.cluster.ClientWith(client.Config{
			Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				if !isReachable.Load() {
					return nil, errors.New("the network is down")
				}
				return r.cluster.Dial(ctx, addr)
			},
			BeforeSend: func(*record.Record) error { <-answered; return nil },
		})
	})
	r.want(1001, domain("create", "shop.ark", ""))
	close(answered)
	r.want(2304, domain("delete", "shop.ark", "")) // This takes as long as the first attempt.
	r.want(1300, poll)
	isReachable.Store(true)
	r.wantMessage("successfully", "name@paResult=1")
}

func TestAShardThatIsDownDelaysNoNameInAnother(t *testing.T) {
	t.Parallel()
	const healthy, cutOff = "example.ark", "example-dns.ark" // in shards 0 and 1
	cluster := inproc.Start(t, inproc.Options{Shards: 2})
	r := join(t, cluster, "acme", func(r *registrar) {
		r.cfg.Client = cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			for _, operator := range cluster.Genesis.Roster.Operators {
				if addr == operator.Addrs[1] {
					return nil, errors.New("the shard is down")
				}
			}
			return cluster.Dial(ctx, addr)
		}})
	})
	var sessions []epptest.Session
	for range 10 {
		sessions = append(sessions, must(r.LogIn()))
	}
	// The other checks fail after some seconds, and a busy machine can take as long over one that waits for nothing.
	dnstest.Eventually(t, "a check overtakes those in the other shard", func() bool {
		var failed atomic.Int64
		var others sync.WaitGroup
		for _, session := range sessions {
			must(0, epp.WriteFrame(session, []byte(domain("check", cutOff, ""))))
			others.Go(func() { session.Receive(); failed.Add(1) })
			r.want(1300, poll) // This spreads them over all the workers.
		}
		for range 2 {
			r.want(1000, domain("check", healthy, ""), "name@avail=1")
		}
		if failed.Load() == 0 {
			return true
		}
		others.Wait()
		return false
	})
	r.want(1000, domain("create", healthy, ""))
	must(r.reader.Release(t.Context(), r.record(healthy), r.cfg.Key))
	r.wantMessage(healthy + " has been released")
}

func TestAWaitingCreateOfADeletedDomainShowsItsNewRepositoryID(t *testing.T) {
	r, resume := newRegistrar(t), make(chan struct{})
	r.want(1000, domain("create", "shop.ark", ""))
	r.writeOutside("shop.ark", r.release)
	r.restart(func() {
		r.cfg.Timeout, r.cfg.Key = time.Second, watchedKey{r.cfg.Key, func() {
			select {
			case <-resume:
			case <-t.Context().Done():
			}
		}}
	})
	r.wantMessage("released")
	r.await(1001, domain("create", "shop.ark", servers("a.example.net")))
	var roid string
	dnstest.Eventually(t, "info succeeds", func() bool {
		roid = must(r.session.Send(domain("info", "shop.ark", ""))).Get("roid")
		return roid != ""
	})
	close(resume)
	r.wantMessage("successfully")
	r.await(1000, domain("info", "shop.ark", ""), "roid="+roid)
}
