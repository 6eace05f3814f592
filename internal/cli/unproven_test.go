package cli

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/roster"
)

// One operator of four is down, so another whose machine boots is needed. When it keeps booting, the rules make it wait for its grant.
func TestStatusShowsAnOperatorThatVotesAndHasYetToBeGranted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rules := roster.DefaultRules()
		rules.RejoinCheckpoints = 100
		cluster := inproc.StartSimulated(t, inproc.Options{Rules: &rules})
		status := func() string {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var shown strings.Builder
			_ = (&app{stdout: &shown}).status(ctx, cluster.Client(), false, false) // It fails while too few are live.
			return shown.String()
		}
		cluster.Stop(3)
		for range 6 {
			cluster.Unplug(2)
			cluster.Vouch(2)
			cluster.Restart(2)
			time.Sleep(4 * time.Second)
		}
		if shown := status(); strings.Count(shown, "not yet granted") != 1 || !strings.Contains(shown, "1 of the live have yet to be granted") {
			t.Errorf("while it waits, the status is:\n%s", shown)
		}
		time.Sleep(3 * time.Minute)
		if shown := status(); strings.Contains(shown, "granted") || !strings.Contains(shown, "3 of 4 live") {
			t.Errorf("long afterwards, the status is:\n%s", shown)
		}
	})
}
