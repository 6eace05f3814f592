package cli

import (
	"context"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// "ark dns", "ark updates" and "ark watch" run for months, and may end by a kill or a power cut. A roster that they have seen must be
// on disk while they still run, or they start again with keys that have been retired.
func TestARosterIsRememberedWhileTheCommandStillRuns(t *testing.T) {
	cluster := inproc.Start(t, inproc.Options{})
	a := &app{home: t.TempDir(), stdout: io.Discard, stderr: io.Discard}
	if err := files.WriteJSON(files.Create, filepath.Join(a.home, "genesis.json"), cluster.Genesis); err != nil {
		t.Fatal(err)
	}
	err := a.connected(t.Context(), func(ctx context.Context, c *client.Client) error {
		first, rules := cluster.Genesis.Roster, cluster.Genesis.Roster.Rules
		rules.RejoinCheckpoints++
		next, err := first.Amend(rules)
		if err != nil {
			return err
		}
		var change *record.Record
		if change, err = next.Sign(cluster.Genesis.ID(), first.Record, cluster.OfflineKeys...); err != nil {
			return err
		}
		if _, err := c.Save(ctx, change); err != nil {
			return err
		}
		for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(50 * time.Millisecond) {
			if afterAKill, err := a.verifier(); err != nil || afterAKill.Roster().Version() == 2 {
				return err
			}
		}
		t.Error("the command has known roster 2 for five seconds, and after a kill it would start from roster 1")
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
