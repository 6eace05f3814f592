package liar_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// Two of seven operators spoil or hold back the pages of a base, and one forges its offer. The history comes so slowly that
// the newcomer lacks it for half a minute.
func TestAWipedOperatorVotesFromABaseBesideLiars(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const names, versions, newcomer = 150, 30, 6
		must := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		behaviours, liars, limits := [][]string{{"forge"}, {"slow"}}, map[int]*liar.Liar{}, admit.Default()
		limits.CatchUpBytes, limits.Trusted = ledger.LeastWaste/30, []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
		wrap := func(c *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
			if s.Seat != 1 && s.Seat != 2 {
				return nil
			}
			gang := map[int]record.PrivateKey{1: c.Keys[1], 2: c.Keys[2]}
			l, err := liar.New(liar.Config{Genesis: c.Genesis, Seat: s.Seat, Key: c.Keys[s.Seat], Gang: gang, Behaviours: behaviours[s.Seat-1]})
			must(err)
			liars[s.Seat] = l
			return l.Wrap
		}
		c := inproc.StartSimulated(t, inproc.Options{Operators: 7, Wrap: wrap, Liars: []int{1, 2}, Limits: &limits})
		owner, key, newest := c.Client(), record.GenerateKey(), make([]*record.Record, names)
		write := func(rounds int) {
			var writers sync.WaitGroup
			for i := range newest {
				writers.Go(func() {
					for round := range rounds {
						data := slices.Repeat([]byte{byte(rounds + round)}, record.MaxData)
						save := func() (*client.Outcome, error) {
							return owner.Claim(t.Context(), fmt.Sprint("n", i, ".ark"), record.Sole(key.Public()), data, key)
						}
						if newest[i] != nil {
							save = func() (*client.Outcome, error) { return owner.Set(t.Context(), newest[i], data, key) }
						}
						outcome, err := save()
						if err != nil {
							t.Error(err)
							return
						}
						newest[i] = outcome.Certified.Record
					}
				})
			}
			writers.Wait()
		}
		write(versions)
		time.Sleep(5 * time.Second)
		for _, l := range liars {
			l.Start()
			defer l.Stop()
		}

		c.Wipe(newcomer)
		c.Restart(newcomer)
		must(c.AwaitLive(t.Context()))
		lacksHistory := func() bool {
			files, _ := c.Disks[newcomer][0].List()
			return slices.ContainsFunc(files, func(name string) bool { return strings.HasPrefix(name, "ledger-floor-") })
		}
		c.Stop(1, 2) // Nothing is certified without the newcomer from here on.
		write(1)
		history, err := owner.History(t.Context(), newest[0].Name)
		if must(err); len(history) != versions+1 || !lacksHistory() {
			t.Fatalf("%d versions; the newcomer lacks the history: %v", len(history), lacksHistory())
		}
		time.Sleep(time.Minute)
		c.Stop(newcomer)
		if report, err := audit.Directory(t.Context(), c.Disks[newcomer][0], owner.Verifier(), nil, nil); err != nil || report.Records < names*(versions+1) {
			t.Errorf("the audit of the newcomer has %d records: %v", report.Records, err)
		}
	})
}
