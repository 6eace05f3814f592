package cli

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
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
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
	a := &app{home: t.TempDir(), stdout: io.Discard, stderr: io.Discard}
	check(files.WriteJSON(files.Create, filepath.Join(a.home, "genesis.json"), cluster.Genesis))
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
		rescue.Shares = append(rescue.Shares, record.Share{Key: key, Signature: cluster.OfflineKeys[key].Sign(rescue.Message(id, forged.Record))})
	}
	deceived := cert.NewVerifier(cluster.Genesis)
	check(deceived.Follow(&cert.Certified{Record: forged.Record, Rescue: rescue}))
	a.remember(deceived.Heard())

	lookUp := func(ctx context.Context, c *client.Client) error {
		_, err := c.Lookup(ctx, "a.ark")
		return err
	}
	for slices.ContainsFunc(honest.Status(t.Context()), func(s client.Status) bool { return s.Roster < 3 }) {
		time.Sleep(50 * time.Millisecond) // A server that knew only the first change would show a lone rival, which proves nothing.
	}
	if err := a.connected(t.Context(), lookUp); !errors.Is(err, cert.ErrForked) {
		t.Fatalf("the command ends with %v", err)
	}
	if _, err := a.verifier(); !errors.Is(err, cert.ErrForked) {
		t.Fatalf("the next command starts with %v", err)
	}

	handed, err := (&cert.File{Changes: honest.Verifier().Changes(0)[:1]}).MarshalText()
	check(err)
	check(os.WriteFile(filepath.Join(a.home, "genesis.rosters"), handed, 0o644))
	check(a.connected(t.Context(), lookUp))
}

// A DNS gateway uses a cached proof only while its roster stands. A fork leaves the newest roster as it is, although it may be forged.
func TestNoRosterStandsAfterAFork(t *testing.T) {
	g := ledgertest.New(t, 1)
	v, err := cert.NewReader(g.Genesis())
	g.Must(err)
	next, err := g.Roster().Rescue(g.Roster().Operators)
	g.Must(err)
	for number, stands := range []bool{true, false} {
		rescue := &cert.Rescue{Restarts: []cert.Restart{{Checkpoint: cert.Checkpoint{Number: 1 + uint64(number)}}}}
		for key := range v.Size().Quorum() {
			rescue.Shares = append(rescue.Shares, record.Share{Key: key, Signature: g.OfflineKeys[key].Sign(rescue.Message(v.ID(), next.Record))})
		}
		err := v.Follow(&cert.Certified{Record: next.Record, Rescue: rescue})
		if got := standingRoster(v)(); (got != nil) != stands {
			t.Errorf("after rescue %d, which gives %v, the roster that stands is %v", number, err, got)
		}
	}
}

// Retired keys can certify the newest change again with another offline key's signature in it. That verifies all that the true one does,
// but the next change does not follow it. So whoever was handed it would hear of no further retirement.
func TestATwinOfTheNewestChangeIsNotHandedOut(t *testing.T) {
	u := newUser(t)
	id, first := u.cluster.Genesis.ID(), u.cluster.Genesis.Roster
	next := must(first.Amend(first.Rules))
	must(u.cluster.Client().ChangeRoster(t.Context(), must(next.Sign(id, first.Record, u.cluster.OfflineKeys[:3]...))))
	twin := &cert.Certified{Record: must(next.Sign(id, first.Record, u.cluster.OfflineKeys[1:]...))}
	twin.Certificate = &cert.Quorum{Entry: cert.EarlyEntry(twin.Record)}
	for seat, key := range u.cluster.Keys[:3] {
		batch := cert.NewBatch(id, key, cert.Header{Roster: 1, Seat: seat}, []cert.Entry{twin.Certificate.Entry})
		twin.Certificate.Members = append(twin.Certificate.Members, batch.Signed(0).Member)
	}
	(&app{home: u.home, stdout: io.Discard, stderr: io.Discard}).remember([]*cert.Certified{twin})

	u.want(exitOK, "claim", "shop")
	if output := u.want(exitInvalid, "roster", "show", "--out", u.file("handed.rosters")); !strings.Contains(output, "nothing was saved") {
		t.Errorf("it does not say why:\n%s", output)
	}
}
