package operator_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
)

// A leaver is a connection of an operator that falls silent just as it would help to end its epoch.
type leaver struct {
	transport.Conn
	leaving, gone *atomic.Bool
}

func (l leaver) Send(message wire.Message) {
	if m, ok := message.(*wire.Reports); ok && l.leaving.Load() && slices.ContainsFunc(m.Reports, func(r *wire.Report) bool { return r.Done }) {
		l.gone.Store(true)
	}
	if !l.gone.Load() {
		l.Conn.Send(message)
	}
}

// One seat of four is down, so the epoch of the old roster cannot end without the operator that changes its address.
func TestAnOperatorThatChangesItsAddressIsReachedBeforeTheOldEpochHasEnded(t *testing.T) {
	for name, moves := range map[string]bool{"it has moved": true, "it has yet to move": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const mover = 1
				var leaving, gone atomic.Bool
				c := inproc.StartSimulated(t, inproc.Options{Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
					if s.Seat != mover {
						return nil
					}
					return func(conn transport.Conn) transport.Conn { return leaver{conn, &leaving, &gone} }
				}})
				first, owner := c.Genesis.Roster, c.Client()
				c.Stop(3)
				leaving.Store(true)

				moved := first.Operators[mover]
				if moves {
					moved.Addrs = c.NewAddresses(mover)
				} else {
					moved.Addrs = []string{"127.0.0.1:1"}
				}
				must(owner.HandOverSeat(t.Context(), must(must(first.Replace(mover, moved)).Sign(c.Genesis.ID(), first.Record, c.OfflineKeys...))))
				time.Sleep(5 * time.Second)
				if !gone.Load() {
					t.Fatal("the script has gone wrong: the mover has not begun to end its epoch")
				}
				c.Stop(mover)
				leaving.Store(false)
				gone.Store(false)
				c.Restart(mover)

				time.Sleep(30 * time.Second)
				if k := owner.Status(t.Context())[0].Checkpoint; trust.RosterOf(owner.Verifier(), k) != 2 {
					t.Fatal("three operators of four are up, and they have certified nothing under the new roster")
				}
				if key := record.GenerateKey(); moves {
					must(owner.Claim(t.Context(), "a", record.Sole(key.Public()), nil, key))
				}
			})
		})
	}
}
