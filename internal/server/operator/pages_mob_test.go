package operator_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Anyone may ask an operator for the ledger's pages. If its peers had to take turns with all who do, a mob could keep an operator
// that has lost its disk from ever coming back.
func TestAMobThatAsksForPagesDoesNotKeepAnOperatorFromCatchingUp(t *testing.T) {
	for _, mob := range []int{0, 250} {
		t.Run(fmt.Sprint(mob, " addresses"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// With a twelfth of the usual budget, these addresses weigh as much as 3,000 do with all of it.
				limits := admit.Default()
				limits.CatchUpBytes /= 12
				c := inproc.StartSimulated(t, inproc.Options{Limits: &limits})
				pages := fillLedger(t, c, 4000)

				ctx, disperse := context.WithCancel(t.Context())
				var askers sync.WaitGroup
				defer askers.Wait()
				defer disperse()
				for host := range byte(mob) {
					for seat := range 3 {
						askers.Go(func() { askForPages(ctx, c, 1+host, seat, pages) })
					}
				}
				time.Sleep(5 * time.Second)

				c.Wipe(3)
				c.Restart(3)
				began := time.Now()
				wait, cancel := context.WithTimeout(ctx, time.Minute)
				defer cancel()
				if err := c.AwaitLive(wait); err != nil {
					s := c.Client().Status(ctx)[3]
					t.Fatalf("after %v the operator is %s, and has %d of %d pages", time.Since(began).Round(time.Second), s.State, s.PagesHave, s.PagesWant)
				}
				t.Logf("it was live after %v", time.Since(began).Round(100*time.Millisecond))
			})
		})
	}
}

// fillLedger claims so many names, of 4 kB each, and returns how many pages hold them.
func fillLedger(t *testing.T, c *inproc.Cluster, names int) (pages uint64) {
	return fillLedgerFrom(t, c, 0, names)
}

// fillLedgerFrom is fillLedger for a ledger that has been given so many names already.
func fillLedgerFrom(t *testing.T, c *inproc.Cluster, given, names int) (pages uint64) {
	owner, key := c.Client(), record.GenerateKey()
	var writers sync.WaitGroup
	const together = 200
	for first := range together {
		writers.Go(func() {
			for i := given + first; i < names; i += together {
				if _, err := owner.Claim(t.Context(), fmt.Sprint("n", i, ".ark"), record.Sole(key.Public()), make([]byte, record.MaxData), key); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	time.Sleep(10 * time.Second)
	return owner.Status(t.Context())[0].Checkpoint.Pages
}

// askForPages keeps one request for the oldest pages waiting at an operator, which is well within all of a source's budgets.
func askForPages(ctx context.Context, c *inproc.Cluster, host byte, seat int, pages uint64) {
	o := c.Genesis.Roster.Operators[seat]
	conn, err := transport.Dialer{Registry: c.Genesis.ID(), TCP: c.DialFrom(host), Limits: transport.Generous}.Dial(ctx, o.Addrs[0], 0, o.Key)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	for err == nil {
		conn.Send(&wire.GetPages{Count: pages, Size: pages})
		_, err = conn.Recv()
	}
}
