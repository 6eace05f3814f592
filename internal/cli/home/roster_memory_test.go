package home_test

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
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// "ark dns", "ark updates" and "ark watch" run for months, and may end by a kill or a power cut. A roster that they have seen must be
// on disk before they act on it, or they start again with keys that have been retired.
func TestARosterIsRememberedBeforeTheCommandActsOnIt(t *testing.T) {
	cluster := inproc.Start(t, inproc.Options{})
	a := &home.Home{Dir: t.TempDir(), Shell: &shell.Shell{Stdout: io.Discard, Stderr: io.Discard}}
	if err := files.WriteJSON(files.Create, filepath.Join(a.Dir, "genesis.json"), cluster.Genesis); err != nil {
		t.Fatal(err)
	}
	err := a.Connected(t.Context(), func(ctx context.Context, c *client.Client) error {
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
		afterAKill, err := a.Verifier()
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
		next := clitest.Must(v.Roster().Rescue(v.Roster().Operators))
		rescue := &cert.Rescue{Restarts: []cert.Restart{{Checkpoint: cert.Checkpoint{Number: checkpoint}}}}
		for key := range next.Size().Quorum() {
			rescue.Shares = append(rescue.Shares, record.OwnerSignature{Key: key, Signature: g.OfflineKeys[key].Sign(rescue.Message(v.ID(), next.Record))})
		}
		return append(v.Changes(0), &cert.Certified{Record: next.Record, Rescue: rescue})
	}
	second := rescued(1)
	race := func(meanwhile ...[]*cert.Certified) *home.Home {
		other := &home.Home{Dir: t.TempDir(), Shell: &shell.Shell{Stderr: io.Discard}}
		g.Must(files.WriteJSON(files.Create, filepath.Join(other.Dir, "genesis.json"), g.Genesis()))
		paused := &home.Home{Dir: other.Dir, Shell: &shell.Shell{Stderr: &clitest.TriggeredOutput{Text: "has been rescued", Act: func() {
			for _, heard := range meanwhile {
				other.Remember(heard)
			}
		}}}}
		g.Must(paused.KeepChanges(second))
		return other
	}

	third := rescued(2, second...)
	a := race(third)
	if version := clitest.Must(a.Verifier()).Roster().Version(); version != 3 {
		t.Errorf("the home has gone back from roster 3 to roster %d", version)
	}
	g.Must(a.KeepChanges(rescued(3, third...)))
	if left := clitest.Must(filepath.Glob(filepath.Join(a.Dir, "*", "heard-*"))); len(left) != 1 {
		t.Errorf("the next change should leave one file, and leaves %v", left)
	}
	if _, err := race(second, rescued(2)).Verifier(); !errors.Is(err, cert.ErrForked) {
		t.Errorf("the home has forgotten a fork: %v", err)
	}
}

func TestADamagedMemoryOfRostersSaysHowToGoOn(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	a := &home.Home{Dir: u.Dir, Shell: &shell.Shell{}}
	for _, file := range []string{"rosters", "heard-ABCDEFGHIJKLMNOPQRSTUVWXYZ.rosters"} {
		path := a.RegistryPath(clitest.Must(a.Verifier()), file)
		clitest.Must(0, os.WriteFile(path, []byte("rot"), 0o644))
		if output := u.Want(exit.Invalid, "lookup", "shop"); !strings.Contains(output, path) || !strings.Contains(output, "ark roster show --out") {
			t.Errorf("a damaged %s is not explained:\n%s", file, output)
		}
		clitest.Must(0, os.Remove(path))
		u.Want(exit.OK, "lookup", "shop")
	}
}

func TestANewMachineWithARecentGenesisFileDoesNotTrustRetiredKeys(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "--out", u.File("shop.cert"))
	u.Rekey()
	for range 2 {
		u.Want(exit.OK, "roster", "show", "--out", u.File("genesis.json"))
	}
	clitest.Must(0, os.WriteFile(u.File("other.json"), []byte("{}"), 0o644))
	u.Want(exit.Usage, "roster", "show", "--out", u.File("other.json"))

	newcomer := &clitest.User{T: t, Dir: t.TempDir()}
	clitest.Must(0, os.Rename(u.File("genesis.json"), newcomer.File("genesis.json")))
	newcomer.Want(exit.Retired, "verify", "--offline", u.File("shop.cert"))
	newcomer.Want(exit.OK, "lookup", "shop")
}

// The first format of a home kept the changes in a file of one fixed name.
func TestAHomeOfTheFirstFormatStillRemembersItsRosters(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "--out", u.File("shop.cert"))
	u.Rekey()
	u.Want(exit.OK, "roster", "show")
	stored := clitest.Must(filepath.Glob(u.File("*/heard-*.rosters")))[0]
	clitest.Must(0, os.Rename(stored, filepath.Join(filepath.Dir(stored), "rosters")))
	u.Want(exit.Retired, "verify", "--offline", u.File("shop.cert"))
}
