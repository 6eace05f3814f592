package operator_test

import (
	"bytes"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A liar sends more than its budget allows, each message on a new connection. A handler that went on waiting for the
// budget after its connection had been closed would keep its message, and nothing bounds the number of those.
func TestNoHandlerOutlivesItsConnection(t *testing.T) {
	const liar, calls, mostConnections = 3, 200, 38
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{})
		c.Stop(liar)
		victim := c.Genesis.Roster.Operators[0]
		dialer := transport.Dialer{Registry: c.Genesis.ID(), Key: &c.Keys[liar], Limits: transport.Generous, TCP: c.Dial}
		large := &wire.Shares{Epoch: 1 << 30, Column: make([]byte, 1<<20)}
		for range calls {
			conn, err := dialer.Dial(t.Context(), victim.Addrs[0], 0, victim.Key)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			conn.Send(large)
			time.Sleep(20 * time.Millisecond)
		}
		synctest.Wait()
		stacks := make([]byte, 16<<20)
		waiting := bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("(*budgets).spend("))
		if t.Logf("%d handlers wait", waiting); waiting == 0 || waiting > mostConnections {
			t.Errorf("%d handlers wait for the budget, and a seat may have %d connections", waiting, mostConnections)
		}
	})
}
