package operator_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A hoarder is a connection that loses whatever would give a peer the last checkpoint of an epoch.
type hoarder struct {
	transport.Conn
	ending, mended *atomic.Bool
}

func (h hoarder) Send(message wire.Message) {
	var tells bool
	switch m := message.(type) {
	case *wire.Reports:
		if slices.ContainsFunc(m.Reports, func(r *wire.Report) bool { return r.Done }) {
			h.ending.Store(true)
		}
	case *wire.Batch:
		tells = slices.ContainsFunc(m.Entries, func(e cert.Entry) bool { return e.Kind == cert.KindCheckpoint })
	case *wire.Checkpoint, *wire.Snapshot:
		tells = true
	}
	if !tells || !h.ending.Load() || h.mended.Load() {
		h.Conn.Send(message)
	}
}

// statusOfFirstKey asks the key that a seat has in the genesis file.
func statusOfFirstKey(t *testing.T, c *inproc.Cluster, seat int) *wire.Status {
	o, dialer := c.Genesis.Roster.Operators[seat], transport.Dialer{Limits: transport.Generous, Registry: c.Genesis.ID(), TCP: c.Dial}
	conn := must(dialer.Dial(t.Context(), o.Addrs[0], 0, o.Key))
	defer conn.Close()
	for conn.Send(&wire.GetStatus{}); ; {
		if status, ok := must(conn.Recv()).(*wire.Status); ok {
			return status
		}
	}
}

// One seat of four is down, and another takes a new key. Its old key alone completes the last checkpoint of the epoch. The runbook stops
// that key once it is retired, and the peers would not take the checkpoint from the new one.
func TestAnOperatorIsNotRetiredWhileOnlyItHasItsLastCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outgoing = 1
		var ending, mended atomic.Bool
		mended.Store(true)
		c := inproc.StartSimulated(t, inproc.Options{OutgoingCalls: true, Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
			if s.Seat != outgoing {
				return nil
			}
			return func(conn transport.Conn) transport.Conn { return hoarder{conn, &ending, &mended} }
		}})
		first, owner := c.Genesis.Roster, c.Client()
		statusOf := func(seat int) *wire.Status { return statusOfFirstKey(t, c, seat) }
		c.Stop(3)
		ending.Store(false)
		mended.Store(false)

		key, successor := record.GenerateKey(), first.Operators[outgoing]
		successor.Key, successor.SealingKey = key.Public(), roster.SealingKeyOf(key)
		must(owner.HandOverSeat(t.Context(), must(must(first.Replace(outgoing, successor)).Sign(c.Genesis.ID(), first.Record, c.OfflineKeys...))))
		time.Sleep(20 * time.Second)
		leaving := statusOf(outgoing)
		if leaving.State == wire.Live || leaving.Checkpoint.Number <= statusOf(0).Checkpoint.Number {
			t.Fatal("the script has gone wrong: the old key has no last checkpoint that its peers lack")
		}
		if leaving.State == wire.Retired {
			t.Fatal("the old key says that it is retired, though only it has the last checkpoint")
		}

		mended.Store(true)
		time.Sleep(10 * time.Second)
		if state := statusOf(outgoing).State; state != wire.Retired {
			t.Fatalf("its link is mended, and the old key is still %v", state)
		}
		c.Keys[outgoing] = key
		c.Restart(outgoing)
		time.Sleep(10 * time.Second)
		must(owner.Claim(t.Context(), "a", record.Sole(key.Public()), nil, key))
	})
}

// The other way round: its peers alone complete that checkpoint, and hang up. They can sign no other until the new key has started, and the
// runbook starts that only once the old one has retired.
func TestAnOperatorRetiresOnTheLastCheckpointThatItHasSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outgoing = 1
		var ending, mended atomic.Bool
		mended.Store(true)
		c := inproc.StartSimulated(t, inproc.Options{OutgoingCalls: true, Wrap: func(c *inproc.Cluster, _ inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn {
				if conn.Remote().Key != c.Genesis.Roster.Operators[outgoing].Key {
					return conn
				}
				return hoarder{conn, &ending, &mended}
			}
		}})
		first := c.Genesis.Roster
		c.Stop(3)
		ending.Store(false)
		mended.Store(false)

		key, successor := record.GenerateKey(), first.Operators[outgoing]
		successor.Key, successor.SealingKey = key.Public(), roster.SealingKeyOf(key)
		must(c.Client().HandOverSeat(t.Context(), must(must(first.Replace(outgoing, successor)).Sign(c.Genesis.ID(), first.Record, c.OfflineKeys...))))
		time.Sleep(20 * time.Second)
		if statusOfFirstKey(t, c, outgoing).Checkpoint.Number >= statusOfFirstKey(t, c, 0).Checkpoint.Number {
			t.Fatal("the script has gone wrong: the old key has the last checkpoint")
		}
		c.Restart(outgoing)
		mended.Store(true)
		time.Sleep(20 * time.Second)
		if state := statusOfFirstKey(t, c, outgoing).State; state != wire.Retired {
			t.Fatalf("its peers have its last checkpoint, and the old key is still %v", state)
		}
	})
}
