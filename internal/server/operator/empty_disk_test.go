package operator_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// A pageless connection loses the requests for pages while it is told to, which stands for a download that takes minutes.
type pageless struct {
	transport.Conn
	on *atomic.Bool
}

func (p pageless) Send(m wire.Message) {
	if _, pages := m.(*wire.GetPages); !pages || !p.on.Load() {
		p.Conn.Send(m)
	}
}

// An empty ledger is at checkpoint 0, which proves of every name that it has never been claimed.
func TestAServerWithAnEmptyDiskCatchesUpBeforeItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var downloading atomic.Bool
		wrap := func(conn transport.Conn) transport.Conn { return pageless{conn, &downloading} }
		c := inproc.StartSimulated(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn { return wrap }})
		key := record.GenerateKey()
		if _, err := c.Client().Claim(t.Context(), "a.ark", record.Sole(key.Public()), nil, key); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)

		downloading.Store(true)
		c.Wipe(3)
		c.Restart(3)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		listener := c.Listen()
		go mirror.Run(ctx, mirror.Config{
			Genesis: c.Genesis, FS: func(int) disk.FS { return faultfs.NewMemory() }, Listener: listener, Limits: admit.Default(), Dial: c.Dial, Wrap: wrap,
		})
		servers := map[string]string{"the operator": c.Genesis.Roster.Operators[3].Addrs[0], "the mirror": listener.Addr().String()}
		ask := func(only string) (*client.Result, error) {
			ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			return c.ClientWith(client.Config{Mirrors: []string{servers["the mirror"]}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				if addr != only {
					return nil, errors.New("unreachable")
				}
				return c.Dial(ctx, addr)
			}}).LookupStale(ctx, "a.ark")
		}
		time.Sleep(2 * time.Second)
		for who, addr := range servers {
			if found, err := ask(addr); err == nil && found.Record == nil {
				t.Errorf("while it catches up, %s says that the name has never been claimed", who)
			}
		}

		downloading.Store(false)
		time.Sleep(time.Minute)
		for who, addr := range servers {
			if found, err := ask(addr); err != nil || found.Record == nil {
				t.Errorf("%s should have caught up, and gives %v, %v", who, found, err)
			}
		}
	})
}

func TestOperatorsThatHaveLostTheirLedgersDoNotVouchThatNothingHasHappened(t *testing.T) {
	for name, lose := range map[string]func(c *inproc.Cluster, seat int){
		"with their logs": (*inproc.Cluster).Wipe,
		"and kept their logs": func(c *inproc.Cluster, seat int) {
			for _, file := range []string{"ledger-checkpoint", "ledger-spare"} {
				if err := c.Disks[seat][0].Remove(file); err != nil {
					panic(err)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, key := inproc.StartSimulated(t, inproc.Options{Operators: 4}), record.GenerateKey()
				if _, err := c.Client().Claim(t.Context(), "a.ark", record.Sole(key.Public()), nil, key); err != nil {
					t.Fatal(err)
				}
				time.Sleep(10 * time.Second)
				c.Stop(0, 1, 2, 3)
				for seat := range 3 {
					lose(c, seat)
					c.Restart(seat)
				}
				time.Sleep(30 * time.Second)
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				if found, err := c.Client().LookupStale(ctx, "a.ark"); err == nil && found.Record == nil {
					t.Error("they say that the name has never been claimed")
				}
			})
		})
	}
}
