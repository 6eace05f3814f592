package read

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/rig"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// An undoneConn loses the reports that would end the epoch, for as long as it is told to.
type undoneConn struct {
	transport.Conn
	loses *atomic.Bool
}

func (c undoneConn) Send(m wire.Message) {
	if r, ok := m.(*wire.Reports); !ok || !c.loses.Load() || !slices.ContainsFunc(r.Reports, func(r *wire.Report) bool { return r.Done }) {
		c.Conn.Send(m)
	}
}

// One operator of four is down, so the epoch cannot end without the outgoing one. Its machine boots just after the change is saved.
func TestStatusShowsAnOutgoingOperatorThatAwaitsAVouch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outgoing = 2
		var loses atomic.Bool
		loses.Store(true)
		cluster := inproc.StartSimulated(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn { return undoneConn{conn, &loses} }
		}})
		status := func() string {
			ctx, cancel := context.WithTimeout(t.Context(), statusWait)
			defer cancel()
			var shown strings.Builder
			_ = New(&home.Home{Shell: &shell.Shell{Stdout: &shown}}).status(ctx, cluster.Client(), statusFlags{}) // It fails while too few are live.
			return shown.String()
		}
		c := cluster.Client()
		present := c.Verifier().Roster()
		next := clitest.Must(present.Replace(outgoing, rig.WithKey(present.Operators[outgoing], record.GenerateKey())))
		clitest.Must(c.HandOverSeat(t.Context(), clitest.Must(next.Sign(cluster.Genesis.ID(), present.Record, cluster.OfflineKeys...))))
		cluster.Stop(3)
		cluster.Unplug(outgoing)
		loses.Store(false)
		cluster.Restart(outgoing)
		time.Sleep(20 * time.Second)
		if shown := status(); !strings.Contains(shown, "A PERSON IS NEEDED for shard 0 at "+present.Operators[outgoing].Name+" (outgoing).") {
			t.Errorf("while it waits, the status is:\n%s", shown)
		}
		cluster.Vouch(outgoing)
		time.Sleep(20 * time.Second)
		if shown := status(); strings.Contains(shown, "PERSON") {
			t.Errorf("after the vouch, the status is:\n%s", shown)
		}
	})
}
