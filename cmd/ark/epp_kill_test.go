package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

var eppRounds = flag.Int("epp-rounds", 1, "how many names each session of TestKilledGatewayLosesAndRepeatsNothing goes through")

// A step is a command, with the version that it must add to the ledger, and the registrant and servers that <info> must then show.
type step struct{ frame, version, info string }

// lifeOf returns commands that are refused, or leave another history, if they are carried out twice. Each changes both the ledger and
// the gateway's own store.
func lifeOf(name string) []step {
	swap := func(from, to, changes string) string {
		return epptest.Domain("update", name, "<add>"+epptest.Servers(to)+"</add><rem>"+epptest.Servers(from)+"</rem><chg>"+changes+"</chg>")
	}
	create := func() step {
		return step{epptest.Domain("create", name, epptest.Servers("a.net")+"<registrant>ada</registrant>"), "1 @ 300 NS a.net.", "ada a.net"}
	}
	return []step{
		create(),
		{swap("a.net", "b.net", "<registrant>bob</registrant>"), "1 @ 300 NS b.net.", "bob b.net"},
		{swap("b.net", "c.net", "<registrant>ada</registrant><authInfo><pw>Vq7!mZ2@xK9#pL4$wR8^</pw></authInfo>"), "2 @ 300 NS c.net.", "ada c.net"},
		{epptest.Domain("delete", name, ""), "0 ", " "},
		create(),
	}
}

// A stubbornClient sends a frame until it has a reply, to wherever the gateway listens by then.
type stubbornClient struct {
	ctx     context.Context
	gateway *atomic.Pointer[epptest.Gateway]
	session epptest.Session
}

func (c *stubbornClient) send(frame string, afterLoss func() error) (*epptest.Reply, error) {
	for ; c.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if g := c.gateway.Load(); c.session.Conn == nil && g != nil {
			c.session, _ = g.LogIn()
		}
		if c.session.Conn == nil {
			continue
		}
		if reply, err := c.session.Send(frame); err == nil {
			return reply, nil
		}
		c.session.Close()
		c.session.Conn = nil
		if err := afterLoss(); err != nil {
			return nil, err
		}
	}
	return nil, c.ctx.Err()
}

// wantInfo checks that a domain is in one of some states, and so in no mixture of them.
func (c *stubbornClient) wantInfo(name string, states ...string) error {
	reply, err := c.send(epptest.Domain("info", name, ""), func() error { return nil })
	if err == nil && (reply.Code != 1000 && reply.Code != 2303 || !slices.Contains(states, reply.Get("registrant")+" "+reply.Get("hostObj"))) {
		err = fmt.Errorf("%s is in none of the states %q: %s", name, states, reply.XML)
	}
	return err
}

func TestKilledGatewayLosesAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	const sessions = 24
	cluster := inproc.Start(t, inproc.Options{})
	p := newParty(t, cluster.Genesis)
	account := p.initGateway("acme")
	var gateway atomic.Pointer[epptest.Gateway]
	start := func() (kill func()) {
		g := account
		g.Addr, kill = p.startGateway("--random-codes")
		gateway.Store(&g)
		return kill
	}
	kill := start()
	for _, id := range []string{"ada", "bob"} {
		clitest.Must(clitest.Must(gateway.Load().LogIn()).Want(1000, epptest.NewContact(id)))
	}

	var answered, lost atomic.Int64
	reader := cluster.Client()
	live := func(c *stubbornClient, name string) error {
		before, want := " ", []string(nil)
		for _, s := range lifeOf(name) {
			time.Sleep(rand.N(40 * time.Millisecond)) // so that a kill finds the sessions at different stages
			reply, err := c.send(s.frame, func() error { lost.Add(1); return c.wantInfo(name, before, s.info) })
			if err != nil {
				return err
			} else if reply.Code != 1000 {
				return fmt.Errorf("%s\ngot %s", s.frame, reply.XML)
			}
			answered.Add(1)
			if err := c.wantInfo(name, s.info); err != nil {
				return err
			}
			before, want = s.info, append(want, s.version)
		}
		history, err := reader.History(c.ctx, name)
		var got []string
		for _, r := range history {
			got = append(got, fmt.Sprint(len(r.Owner.Keys), " ", strings.TrimSpace(string(r.Data))))
		}
		if err == nil && !slices.Equal(got, want) {
			err = fmt.Errorf("the history of %s is %q, and not %q", name, got, want)
		}
		return err
	}
	group, ctx := errgroup.WithContext(t.Context())
	for i := range sessions {
		group.Go(func() (err error) {
			c := &stubbornClient{ctx: ctx, gateway: &gateway}
			for round := 0; round < *eppRounds && err == nil; round++ {
				err = live(c, fmt.Sprintf("name-%d-%d.ark", i, round))
			}
			return err
		})
	}
	go group.Wait() // which ends ctx

	// Kills go by the commands that have been answered, so that a slow machine makes progress too.
	kills := 0
	for next := int64(1); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if answered.Load() >= next {
			gateway.Store(nil)
			kill()
			kill, kills, next = start(), kills+1, answered.Load()+1+rand.Int64N(sessions)
		}
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	if t.Logf("%d kills cut off %d of the replies to %d commands", kills, lost.Load(), answered.Load()); lost.Load() == 0 {
		t.Error("no kill has met a command")
	}
}
