package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
)

var eppNames = flag.Int("epp-names", 10_000, "how many names BenchmarkEPP gives each command")

// BenchmarkEPP runs one gateway against the registry in $ARK_GENESIS, such as that of "arklab up", with all of its sessions busy.
// Give it -benchtime 1x. docs/registrars.md has its results.
func BenchmarkEPP(b *testing.B) {
	p := benchParty(b)
	g := p.initGateway("acme")
	g.Addr, _ = p.startGateway("--copy", b.TempDir())
	sessions := make([]epptest.Session, min(*eppNames, epp.DefaultSessions))
	timeCommands(b, "login", len(sessions), len(sessions), func(_, i int) (err error) { sessions[i], err = g.LogIn(); return err })
	clitest.Must(sessions[0].Want(1000, epptest.NewContact("ada")))

	prefix := rand.Text()[:8]
	for _, c := range []struct{ verb, fields string }{
		{"check", ""},
		{"create", epptest.Servers("a.example.net", "b.example.net") + "<registrant>ada</registrant>"},
		{"update", "<add>" + epptest.Servers("c.example.net") + "</add><rem>" + epptest.Servers("a.example.net") + "</rem>"},
		{"info", ""},
	} {
		timeCommands(b, c.verb, len(sessions), *eppNames, func(session, i int) error {
			_, err := sessions[session].Want(1000, epptest.Domain(c.verb, fmt.Sprintf("%s-%d.ark", prefix, i), c.fields))
			return err
		})
	}
	for _, session := range sessions {
		clitest.Must(session.Want(1500, epptest.Command("<logout/>")))
	}

	// Billing software's nightly sync takes one domain at a time, each in a session of its own.
	timeCommands(b, "sync", 1, *eppNames, func(_, i int) error {
		session, err := g.LogIn()
		if err != nil {
			return err
		}
		defer session.Close()
		if _, err = session.Want(1000, epptest.Domain("info", fmt.Sprintf("%s-%d.ark", prefix, i), "")); err == nil {
			_, err = session.Want(1500, epptest.Command("<logout/>"))
		}
		return err
	})
}

func timeCommands(b *testing.B, name string, sessions, commands int, send func(session, i int) error) {
	b.Run(name, func(b *testing.B) {
		var group errgroup.Group
		var next atomic.Int64
		took := make([]time.Duration, commands)
		for session := range sessions {
			group.Go(func() (err error) {
				for i := int(next.Add(1)) - 1; i < commands && err == nil; i = int(next.Add(1)) - 1 {
					began := time.Now()
					err = send(session, i)
					took[i] = time.Since(began)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			b.Fatal(err)
		}
		slices.Sort(took)
		b.ReportMetric(float64(commands)/b.Elapsed().Seconds(), "commands/s")
		b.ReportMetric(took[commands/2].Seconds(), "p50-s")
		b.ReportMetric(took[commands*99/100].Seconds(), "p99-s")
	})
}
