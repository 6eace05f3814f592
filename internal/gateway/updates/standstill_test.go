package updates

import (
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/internal/knownbug"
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

func TestADynamicUpdateAfterTwoOfTheOwnersNeedsNoCheckpoint(t *testing.T) {
	knownbug.Expect(t, "dynamic-update-waits-for-a-checkpoint", "the update is not saved while the log stands still")
	var stopped atomic.Bool
	wrap := func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(c transport.Conn) transport.Conn { return leaderless{c, &stopped} }
	}
	w := &world{T: t, cluster: inproc.Start(t, inproc.Options{Wrap: wrap}), owner: record.GenerateKey()}
	w.client = w.cluster.Client()
	must(w.client.Claim(t.Context(), "a", record.Sole(w.owner.Public()), nil, w.owner))
	addr, _ := w.serve(Config{})
	w.expect(dial(t, "tcp", addr), signed(adding("x.a.ark. 5 TXT hi"), "all"), "NOERROR")
	stopped.Store(true)
	w.set("; one\n")
	w.set("; two\n")
	if exchange(dial(t, "tcp", addr), signed(adding("y.a.ark. 5 TXT hi"), "all")); w.data() == "; two\n" {
		t.Error("the update is not saved while the log stands still")
	}
}
