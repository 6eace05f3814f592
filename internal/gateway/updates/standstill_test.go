package updates

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A leaderless connection carries no proposal once the log has been stopped.
type leaderless struct {
	transport.Conn
	stopped *atomic.Bool
}

func (c leaderless) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		switch m.(type) {
		case *wire.Proposal, *wire.Passed:
			if c.stopped.Load() {
				continue
			}
		}
		return m, err
	}
}

// stoppableWorld has the name a.ark, in a registry whose log stands still once stopped is set.
func stoppableWorld(t *testing.T) (_ *world, stopped *atomic.Bool) {
	stopped = new(atomic.Bool)
	wrap := func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(c transport.Conn) transport.Conn { return leaderless{c, stopped} }
	}
	w := &world{T: t, cluster: inproc.Start(t, inproc.Options{Wrap: wrap}), owner: record.GenerateKey()}
	w.client = w.cluster.Client()
	must(w.client.Claim(t.Context(), "a", record.Sole(w.owner.Public()), nil, w.owner))
	return w, stopped
}

func TestADynamicUpdateAfterTwoOfTheOwnersNeedsNoCheckpoint(t *testing.T) {
	w, stopped := stoppableWorld(t)
	addr, _ := w.serve(Config{})
	w.expect(dial(t, "tcp", addr), signed(adding("x.a.ark. 5 TXT hi"), "all"), "NOERROR")
	stopped.Store(true)
	w.set("; one\n")
	w.set("; two\n")
	if exchange(dial(t, "tcp", addr), signed(adding("y.a.ark. 5 TXT hi"), "all")); w.data() == "; two\n" {
		t.Error("the update is not saved while the log stands still")
	}
}

func TestAPageOfHistoryRunsFromVersionsAheadOfTheLogToTheFirst(t *testing.T) {
	w, stopped := stoppableWorld(t)
	must(w.client.LookupPrivately(t.Context(), "free")) // That waits for the checkpoint which has the claim.
	stopped.Store(true)
	for n := range 3 {
		w.set(fmt.Sprintf("; %d\n", n))
	}
	newest := must(w.client.Lookup(t.Context(), "a")).Record
	if page, err := w.client.Versions(t.Context(), "a", newest.Version-1, newest.Prev); len(page) != 3 {
		t.Errorf("the page has %d of the 3 versions before the newest: %v", len(page), err)
	}
}
