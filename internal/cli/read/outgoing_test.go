package read

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/rig"
	"github.com/ark-registry/ark/record"
)

// One operator of four is down, so the epoch cannot end without the outgoing one. Its machine boots just after the change is saved.
func TestStatusShowsAnOutgoingOperatorThatAwaitsAVouch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outgoing = 2
		cluster := inproc.StartSimulated(t, inproc.Options{})
		status := func() string {
			ctx, cancel := context.WithTimeout(t.Context(), statusWait)
			defer cancel()
			var shown strings.Builder
			_ = New(&home.Home{Shell: &shell.Shell{Stdout: &shown}}).status(ctx, cluster.Client(), false, false) // It fails while too few are live.
			return shown.String()
		}
		c := cluster.Client()
		present := c.Verifier().Roster()
		next := clitest.Must(present.Replace(outgoing, rig.WithKey(present.Operators[outgoing], record.GenerateKey())))
		clitest.Must(c.HandOverSeat(t.Context(), clitest.Must(next.Sign(cluster.Genesis.ID(), present.Record, cluster.OfflineKeys...))))
		cluster.Stop(3)
		cluster.Unplug(outgoing)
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
