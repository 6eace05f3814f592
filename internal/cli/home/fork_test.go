package home_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// An earlier command has remembered a rescue that retired offline keys forged. One honest server must end that, for good, and the
// changes that are handed out with the genesis file must bring the commands back.
func TestAForgedBranchThatWasRememberedIsNotBelievedOnceAnHonestServerHasSpoken(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	cluster := inproc.Start(t, inproc.Options{})
	a := &home.Home{Dir: t.TempDir(), Shell: &shell.Shell{Stdout: io.Discard, Stderr: io.Discard}}
	check(files.WriteJSON(files.Create, filepath.Join(a.Dir, "genesis.json"), cluster.Genesis))
	honest, id, first := cluster.Client(), cluster.Genesis.ID(), cluster.Genesis.Roster
	for range 2 {
		present := honest.Verifier().Roster()
		next, err := present.Amend(present.Rules)
		check(err)
		change, err := next.Sign(id, present.Record, cluster.OfflineKeys...)
		check(err)
		_, err = honest.ChangeRoster(t.Context(), change)
		check(err)
	}
	forged, err := first.Rescue(first.Operators)
	check(err)
	rescue := &cert.Rescue{Restarts: []cert.Restart{{Checkpoint: cert.Checkpoint{Number: 1 << 50}}}}
	for key := range first.Size().Quorum() {
		rescue.Shares = append(rescue.Shares, record.OwnerSignature{Key: key, Signature: cluster.OfflineKeys[key].Sign(rescue.Message(id, forged.Record))})
	}
	deceived := cert.NewVerifier(cluster.Genesis)
	check(deceived.Follow(&cert.Certified{Record: forged.Record, Rescue: rescue}))
	a.Remember(deceived.Heard())

	lookUp := func(ctx context.Context, c *client.Client) error {
		_, err := c.Lookup(ctx, "a.ark")
		return err
	}
	for slices.ContainsFunc(honest.Status(t.Context()), func(s client.Status) bool { return s.Roster < 3 }) {
		time.Sleep(50 * time.Millisecond) // A server that knew only the first change would show a lone rival, which proves nothing.
	}
	if err := a.Connected(t.Context(), lookUp); !errors.Is(err, cert.ErrForked) {
		t.Fatalf("the command ends with %v", err)
	}
	if _, err := a.Verifier(); !errors.Is(err, cert.ErrForked) {
		t.Fatalf("the next command starts with %v", err)
	}

	handed, err := (&cert.File{Changes: honest.Verifier().Changes(0)[:1]}).MarshalText()
	check(err)
	check(os.WriteFile(filepath.Join(a.Dir, "genesis.rosters"), handed, 0o644))
	check(a.Connected(t.Context(), lookUp))
}

// Retired keys can certify the newest change again with another offline key's signature in it. That verifies all that the true one does,
// but the next change does not follow it. So whoever was handed it would hear of no further retirement.
func TestATwinOfTheNewestChangeIsNotHandedOut(t *testing.T) {
	u := clitest.NewUser(t)
	id, first := u.Cluster.Genesis.ID(), u.Cluster.Genesis.Roster
	next := clitest.Must(first.Amend(first.Rules))
	clitest.Must(u.Cluster.Client().ChangeRoster(t.Context(), clitest.Must(next.Sign(id, first.Record, u.Cluster.OfflineKeys[:3]...))))
	twin := &cert.Certified{Record: clitest.Must(next.Sign(id, first.Record, u.Cluster.OfflineKeys[1:]...))}
	twin.Certificate = &cert.Quorum{Entry: cert.FastPathEntry(twin.Record)}
	for seat, key := range u.Cluster.Keys[:3] {
		batch := cert.NewBatch(id, key, cert.Header{Roster: 1, Seat: seat}, []cert.Entry{twin.Certificate.Entry})
		twin.Certificate.Members = append(twin.Certificate.Members, batch.Signed(0).Member)
	}
	(&home.Home{Dir: u.Dir, Shell: &shell.Shell{Stdout: io.Discard, Stderr: io.Discard}}).Remember([]*cert.Certified{twin})

	u.Want(exit.OK, "claim", "shop")
	if output := u.Want(exit.Invalid, "roster", "show", "--out", u.File("handed.rosters")); !strings.Contains(output, "nothing was saved") {
		t.Errorf("it does not say why:\n%s", output)
	}
}
