package read

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A deafConn loses the batches that it receives while it is told to.
type deafConn struct {
	transport.Conn
	deaf *atomic.Bool
}

func (c deafConn) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		if _, isBatch := m.(*wire.Batch); !isBatch || !c.deaf.Load() {
			return m, err
		}
	}
}

// One operator of four is down, so another whose machine boots is needed. While no vote arrives, no epoch can end to grant its request.
func TestStatusShowsAnOperatorThatVotesAndHasYetToBeGranted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var deaf atomic.Bool
		cluster := inproc.StartSimulated(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
			return func(c transport.Conn) transport.Conn { return deafConn{c, &deaf} }
		}})
		status := func() string {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var shown strings.Builder
			_ = New(&home.Home{Shell: &shell.Shell{Stdout: &shown}}).status(ctx, cluster.Client(), statusFlags{}) // It fails while too few are live.
			return shown.String()
		}
		cluster.Stop(3)
		deaf.Store(true)
		cluster.Unplug(2)
		cluster.Vouch(2)
		cluster.Restart(2)
		time.Sleep(20 * time.Second)
		if shown := status(); strings.Count(shown, "not yet granted") != 1 || !strings.Contains(shown, "1 of the live have yet to be granted") {
			t.Errorf("while it waits, the status is:\n%s", shown)
		}
		deaf.Store(false)
		cluster.Restart(0, 1, 2) // New connections bring all that was lost.
		time.Sleep(3 * time.Minute)
		if shown := status(); strings.Contains(shown, "granted") || !strings.Contains(shown, "3 of 4 live") {
			t.Errorf("long afterwards, the status is:\n%s", shown)
		}
	})
}

// A holder that has lost its disk in a draw's window reports itself as unproven although it has been granted, and answers for lookups.
func TestStatusSaysOfAnUnprovenOperatorOnlyWhatHoldsForAWipedHolderToo(t *testing.T) {
	var shown strings.Builder
	holder := operatorView{State: "live", Unproven: true, Checkpoint: new(uint64(7))}
	New(&home.Home{Shell: &shell.Shell{Stdout: &shown}}).printShard(shardView{Live: 1, Unproven: 1, Operators: []operatorView{holder}})
	if text := shown.String(); strings.Contains(text, "lookup") || strings.Contains(text, "from its disk") || !strings.Contains(text, "count as faults") {
		t.Errorf("the status is:\n%s", text)
	}
}
