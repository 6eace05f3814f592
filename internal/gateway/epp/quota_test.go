package epp_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A waitingCreate is a stopped gateway whose claim of shop.ark has left, and has got into no seat, as if none had an allowance.
type waitingCreate struct {
	*registrar
	claim    atomic.Pointer[record.Record]
	admits   atomic.Bool // the seats take envelopes, except for the gateway's
	received atomic.Int64
	stopped  sync.Map // the identities of the gateway's envelopes
}

type claimStopper struct {
	transport.Conn
	w *waitingCreate
}

func (c claimStopper) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		submit, ok := m.(*wire.Submit)
		if !ok || len(submit.Envelopes) == 0 {
			return m, err
		}
		identity := seal.Envelope(submit.Envelopes[0]).Identity()
		if _, isGateways := c.w.stopped.Load(identity); c.w.admits.Load() && !isGateways {
			return m, err
		}
		c.w.stopped.Store(identity, true)
		c.w.received.Add(1)
	}
}

func newWaitingCreate(t *testing.T) *waitingCreate {
	t.Parallel()
	w := new(waitingCreate)
	cluster := inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return claimStopper{conn, w} }
	}})
	w.registrar = join(t, cluster, "acme", func(r *registrar) {
		r.cfg.Timeout, r.cfg.Key = time.Second, watchedKey{r.cfg.Key, func() {}} // as in an SSH agent
		r.cfg.Client = cluster.ClientWith(client.Config{BeforeSend: func(signed *record.Record) error { w.claim.Store(signed); return nil }})
	})
	w.want(1001, domain("create", "shop.ark", ""))
	dnstest.Eventually(t, "the claim leaves", func() bool { return w.received.Load() > 0 })
	w.stop()
	w.cfg.Client.Close()
	w.cfg.Client, w.cfg.Timeout = cluster.Client(), time.Minute
	return w
}

// meanwhile lets the test's own claims in while it acts, and then starts the gateway.
func (w *waitingCreate) meanwhile(act func()) {
	w.admits.Store(true)
	act()
	w.admits.Store(false)
	w.start()
}

// A seat bills the names that are won, so a claim that is sent again in a new envelope is still billed once.
func TestARestartedGatewaySendsTheVerySameClaim(t *testing.T) {
	w := newWaitingCreate(t)
	w.admits.Store(true)
	w.start()
	w.wantMessage("successfully", "name@paResult=1", "msgQ@count=1")
	if w.record("shop.ark").Digest() != w.claim.Load().Digest() {
		t.Error("the gateway has signed another claim")
	}
}

func TestACreateThatHasWonNeedsNoAllowanceAndNoKeyToEnd(t *testing.T) {
	w := newWaitingCreate(t)
	w.cfg.Key = failingKey{w.cfg.Key, func() error { return errors.New("the agent has lost the key") }}
	w.meanwhile(func() { must(w.reader.Save(t.Context(), w.claim.Load())) })
	w.wantMessage("successfully", "name@paResult=1")
}

func TestACreateThatHasLostNeedsNoAllowanceToEnd(t *testing.T) {
	w, rival := newWaitingCreate(t), record.GenerateKey()
	w.meanwhile(func() { must(w.reader.Claim(t.Context(), "shop.ark", record.Sole(rival.Public()), nil, rival)) })
	w.wantMessage("has an owner", "name@paResult=0")
}

func TestACreateOfANameThatAStrangerHasReleasedIsOneClaim(t *testing.T) {
	t.Parallel()
	var claims atomic.Int64
	rules, stranger := roster.DefaultRules(), record.GenerateKey()
	rules.ClaimsPerDay, rules.ClaimsBurst = 1000, 1000
	var asked sync.Map
	var wasShown atomic.Bool
	nosy := func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return nosyConn{conn, &asked} }
	}
	r := join(t, inproc.Start(t, inproc.Options{Rules: &rules, Wrap: nosy}), "acme", func(r *registrar) {
		r.cfg.Client = r.cluster.ClientWith(client.Config{BeforeSend: func(signed *record.Record) error {
			if signed.Name == "shop.ark" {
				_, isAsked := asked.Load(signed.Slot().Name)
				wasShown.Store(isAsked)
				claims.Add(1)
			}
			return nil
		}})
	})
	first := must(r.reader.Claim(t.Context(), "shop.ark", record.Sole(stranger.Public()), nil, stranger)).Certified.Record
	release := must(r.reader.Release(t.Context(), first, stranger)).Certified.Record
	dnstest.Eventually(t, "the gateway has seen the release's checkpoint", func() bool {
		since, _ := r.cfg.Client.Since(t.Context(), "shop.ark")
		return since > release.ReleasedIn+1
	})
	asked.Clear()
	if r.want(1000, domain("create", "shop.ark", "")); claims.Load() != 1 {
		t.Errorf("the gateway has sent %d claims, and each is billed", claims.Load())
	}
	if wasShown.Load() {
		t.Error("the gateway has looked the name up before it signed the claim")
	}
}
