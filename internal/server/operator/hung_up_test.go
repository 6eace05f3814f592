package operator_test

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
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

func liveHeap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

// A receipt takes over three times the memory that it takes of a message. The liar keeps its connections open, and
// all its messages together just fit the buffers of its seat.
func TestMessagesThatWaitAreBoundedByWhatTheyTakeOnceDecoded(t *testing.T) {
	const liar, calls, most = 3, 28, 140 << 20
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{})
		c.Stop(liar)
		victim := c.Genesis.Roster.Operators[0]
		dialer := transport.Dialer{Registry: c.Genesis.ID(), Key: &c.Keys[liar], Limits: transport.Generous, TCP: c.Dial}
		report := &wire.Report{Receipts: make([]wire.Receipt, wire.MaxReceipts)}
		report.Member = wire.NewBatch(c.Genesis.ID(), c.Keys[liar], cert.Header{Roster: 1, Epoch: 1 << 30, Seat: liar}, []cert.Entry{report.Entry()}).Signed(0).Member
		large, _ := wire.Append(nil, &wire.Reports{Reports: slices.Repeat([]*wire.Report{report}, 400)})
		before := liveHeap()
		for range calls {
			conn, err := dialer.Dial(t.Context(), victim.Addrs[0], 0, victim.Key)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			transport.SendEncoded(conn, large)
			time.Sleep(20 * time.Millisecond)
		}
		synctest.Wait()
		if grown := liveHeap() - before; grown > most {
			t.Errorf("messages of %d MiB in all take %d MiB", calls*len(large)>>20, grown>>20)
		}
	})
}
