package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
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

// The paused command has read the home, and has yet to store roster 2. The other must neither wait for it nor be undone by it.
func TestAPausedCommandErasesNothingThatAnotherHasHeardOfTheRoster(t *testing.T) {
	g := ledgertest.New(t, 1)
	rescued := func(checkpoint uint64, before ...*cert.Certified) []*cert.Certified {
		v := cert.NewVerifier(g.Genesis())
		g.Must(v.Follow(before...))
		next := must(v.Roster().Rescue(v.Roster().Operators))
		rescue := &cert.Rescue{Restarts: []cert.Restart{{Checkpoint: cert.Checkpoint{Number: checkpoint}}}}
		for key := range next.Size().Quorum() {
			rescue.Shares = append(rescue.Shares, record.Share{Key: key, Signature: g.OfflineKeys[key].Sign(rescue.Message(v.ID(), next.Record))})
		}
		return append(v.Changes(0), &cert.Certified{Record: next.Record, Rescue: rescue})
	}
	second := rescued(1)
	race := func(meanwhile ...[]*cert.Certified) *app {
		other := &app{home: t.TempDir(), stderr: io.Discard}
		g.Must(files.WriteJSON(files.Create, filepath.Join(other.home, "genesis.json"), g.Genesis()))
		paused := &app{home: other.home, stderr: &triggeredOutput{text: "has been rescued", act: func() {
			for _, heard := range meanwhile {
				other.remember(heard)
			}
		}}}
		g.Must(paused.keepChanges(second))
		return other
	}

	third := rescued(2, second...)
	a := race(third)
	if version := must(a.verifier()).Roster().Version(); version != 3 {
		t.Errorf("the home has gone back from roster 3 to roster %d", version)
	}
	g.Must(a.keepChanges(rescued(3, third...)))
	if left := must(filepath.Glob(filepath.Join(a.home, "*", "heard-*"))); len(left) != 1 {
		t.Errorf("the next change should leave one file, and leaves %v", left)
	}
	if _, err := race(second, rescued(2)).verifier(); !errors.Is(err, cert.ErrForked) {
		t.Errorf("the home has forgotten a fork: %v", err)
	}
}

func TestADamagedMemoryOfRostersSaysHowToGoOn(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	a := &app{home: u.home}
	for _, file := range []string{"rosters", "heard-X.rosters"} {
		path := a.registryPath(must(a.verifier()), file)
		must(0, os.WriteFile(path, []byte("rot"), 0o644))
		if output := u.want(exitInvalid, "lookup", "shop"); !strings.Contains(output, path) || !strings.Contains(output, "ark roster show --out") {
			t.Errorf("a damaged %s is not explained:\n%s", file, output)
		}
		must(0, os.Remove(path))
		u.want(exitOK, "lookup", "shop")
	}
}

func TestANewMachineWithARecentGenesisFileDoesNotTrustRetiredKeys(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop", "--out", u.file("shop.cert"))
	u.rekey()
	for range 2 {
		u.want(exitOK, "roster", "show", "--out", u.file("genesis.json"))
	}
	must(0, os.WriteFile(u.file("other.json"), []byte("{}"), 0o644))
	u.want(exitUsage, "roster", "show", "--out", u.file("other.json"))

	newcomer := &user{T: t, home: t.TempDir()}
	must(0, os.Rename(u.file("genesis.json"), newcomer.file("genesis.json")))
	newcomer.want(exitRetired, "verify", "--offline", u.file("shop.cert"))
	newcomer.want(exitOK, "lookup", "shop")
}

// The first format of a home kept the changes in a file of one fixed name.
func TestAHomeOfTheFirstFormatStillRemembersItsRosters(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop", "--out", u.file("shop.cert"))
	u.rekey()
	u.want(exitOK, "roster", "show")
	stored := must(filepath.Glob(u.file("*/heard-*.rosters")))[0]
	must(0, os.Rename(stored, filepath.Join(filepath.Dir(stored), "rosters")))
	u.want(exitRetired, "verify", "--offline", u.file("shop.cert"))
}
