package cli

import (
	"context"
	"io"
	"path/filepath"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// "ark dns", "ark updates" and "ark watch" run for months, and may end by a kill or a power cut. A roster that they have seen must be
// on disk before they act on it, or they start again with keys that have been retired.
func TestARosterIsRememberedBeforeTheCommandActsOnIt(t *testing.T) {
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
		certified, err := cluster.Client().ChangeRoster(ctx, change)
		if err != nil {
			return err
		}
		if err := c.Verifier().Follow(certified.Certified); err != nil {
			return err
		}
		afterAKill, err := a.verifier()
		if err == nil && afterAKill.Roster().Version() != 2 {
			t.Error("the command acts on roster 2, and after a kill it would start from roster 1")
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
