package operator_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/record"
)

// A life is one of a seat's, in one epoch.
type life struct{ epoch, number uint64 }

// A votingConn notes the lives in which its process signs batches.
type votingConn struct {
	transport.Conn
	seat  int
	lives *sync.Map
}

func (c votingConn) Send(m wire.Message) {
	if b, ok := m.(*wire.Batch); ok && b.Header.Seat == c.seat {
		c.lives.Store(life{b.Header.Epoch, uint64(b.Header.Life())}, nil)
	}
	c.Conn.Send(m)
}

// A slowConn is of a process that takes ten seconds to catch up again, once it has asked to rejoin.
type slowConn struct {
	transport.Conn
	asked *atomic.Pointer[time.Time]
}

func (c slowConn) Send(m wire.Message) {
	switch m := m.(type) {
	case *wire.Heartbeat:
		if m.Rejoin != nil {
			c.asked.CompareAndSwap(nil, new(time.Now()))
		}
	case *wire.WantSnapshot:
		if asked := c.asked.Load(); asked != nil && time.Since(*asked) < 10*time.Second {
			return
		}
	}
	c.Conn.Send(m)
}

// contest is how long the two processes may outbid each other. Each asks for a new life when it sees the other's, which could go on for good.
const contest = 15 * time.Second

// A yieldingConn is of a process whose requests to rejoin are lost once the contest is over. It is still free to vote.
type yieldingConn struct {
	transport.Conn
	asked *atomic.Pointer[time.Time]
}

func (c yieldingConn) Send(m wire.Message) {
	if p, ok := m.(*wire.Heartbeat); ok && c.asked.Load() != nil && time.Since(*c.asked.Load()) >= contest {
		plain := *p
		plain.Rejoin, m = nil, &plain
	}
	c.Conn.Send(m)
}

// An operator moves to another machine. It starts there on an empty directory, which is always safe, and points its host name at
// it, but leaves the old process running. Peers that dial again reach the new one, and the others keep their connections. The new
// one rejoins. They must not both vote in the life that its request begins, or they contradict each other.
func TestTwoProcessesWithOneKeyDoNotVoteInOneLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seat = 12
		var moved atomic.Pointer[string]
		var asked atomic.Pointer[time.Time]
		var oldLives, newLives sync.Map
		c := inproc.StartSimulated(t, inproc.Options{
			Operators: 13, Unvouched: []int{seat},
			Dial: func(c *inproc.Cluster, _ inproc.Server) transport.DialFunc {
				return func(ctx context.Context, addr string) (net.Conn, error) {
					if to := moved.Load(); to != nil && addr == c.Genesis.Roster.Operators[seat].Addrs[0] {
						addr = *to
					}
					return c.Dial(ctx, addr)
				}
			},
			Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
				if s.Seat != seat {
					return nil
				}
				return func(conn transport.Conn) transport.Conn {
					return votingConn{yieldingConn{conn, &asked}, seat, &oldLives}
				}
			},
		})
		writer, listener := c.Client(), c.Listen()
		second, err := operator.New(operator.Config{
			Genesis: c.Genesis, Key: c.Keys[seat], FS: faultfs.NewMemory(), Listener: listener, Dial: c.Dial, Boot: record.Digest{1},
			Wrap: func(conn transport.Conn) transport.Conn { return votingConn{slowConn{conn, &asked}, seat, &newLives} },
		})
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { second.Run(ctx) })
		moved.Store(new(listener.Addr().String()))
		c.Restart(5, 6, 7)

		key := record.GenerateKey()
		owner := record.Owner{Threshold: 1, Keys: []record.PublicKey{key.Public()}}
		brief, cancel := context.WithTimeout(ctx, 2*time.Minute)
		defer cancel()
		hasVoted := func() bool {
			for range newLives.Range {
				return true
			}
			return false
		}
		for i := 0; i < 5 || !hasVoted() || time.Since(*asked.Load()) < contest; i++ {
			if _, err := writer.Claim(brief, fmt.Sprintf("name-%d.ark", i), owner, nil, key); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}

		for l := range newLives.Range {
			if _, both := oldLives.Load(l); both {
				t.Errorf("both processes have voted in %+v, with one key", l)
			}
		}
		if cases, err := writer.Evidence(brief); err != nil || len(cases) > 0 {
			t.Errorf("there is evidence against an operator that runs the honest program: %v, error %v", cases, err)
		}
	})
}
