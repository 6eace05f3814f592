package main

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/sponsors"
	"github.com/ark-registry/ark/roster"
)

// In this registry the public has no quota at any seat, and the registrar has one of three claims at seat 0.
func TestAGatewayCreatesFromItsSponsorsQuota(t *testing.T) {
	t.Parallel()
	const quota = 3
	keys := party{t, t.TempDir()}
	keys.ark(exit.OK, "keygen")
	acme := sponsors.Sponsor{Name: "Acme", Key: clitest.Must(keyfile.Public(filepath.Join(keys.home, "owner.pub"))), ClaimsPerDay: 1}
	rules := roster.DefaultRules()
	rules.ClaimsPerDay, rules.ClaimsBurst = 1, quota
	listing := func(listed ...sponsors.Sponsor) func() (sponsors.List, error) {
		return func() (sponsors.List, error) { return sponsors.List{Capped: true, Sponsors: listed}, nil }
	}
	cluster := inproc.Start(t, inproc.Options{
		Guards: true, Rules: &rules, Sponsors: map[int]func() (sponsors.List, error){0: listing(acme), 1: listing(), 2: listing(), 3: listing()},
	})
	p := newParty(t, cluster.Genesis)
	g, kill := p.initGateway("acme"), func() {}
	var session epptest.Session
	restart := func(flags ...string) {
		kill()
		g.Addr, kill = p.startGateway(flags...)
		session = clitest.Must(g.LogIn())
	}
	create := func(n, code int) {
		clitest.Must(session.Want(code, epptest.Domain("create", fmt.Sprintf("n%d.ark", n), "")))
	}
	asSponsor := []string{"--sponsor", filepath.Join(keys.home, "owner.key"), "--sponsor-seats", "0"}

	restart("--timeout", "1s")
	create(0, 1001)
	restart(asSponsor...)
	clitest.Must(session.Want(1000, epptest.Domain("renew", "n0.ark", ""))) // It waits for the create, which the sponsor's quota pays for.
	if message := clitest.Must(session.Want(1301, epptest.Command(`<poll op="req"/>`))); message.Get("name@paResult") != "1" {
		t.Errorf("the first create has ended with %s", message.XML)
	}
	for n := 1; n < quota; n++ {
		create(n, 1000)
	}
	restart(append(asSponsor, "--timeout", "1s")...)
	create(quota, 1001)
	kill()
	if clitest.Must(cluster.Client().Lookup(t.Context(), fmt.Sprintf("n%d.ark", quota))).Record != nil {
		t.Error("a create beyond the quota is saved")
	}

	time.Sleep(2 * time.Second) // for a checkpoint
	cluster.Stop(0)
	bill := clitest.Must(sponsors.ReadStatement(cluster.Guard(0, 0), sponsors.Query{To: time.Now().Add(time.Hour), Seat: sponsors.OwnSeat})).Lines
	if len(bill) != 1 || bill[0].Name != acme.Name || bill[0].Won != quota {
		t.Errorf("the seat's statement has %+v", bill)
	}
}
