//go:build linux

package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/lab/rig"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// killAt starts an operator, and kills it as soon as one of its directories has so many files that match a pattern. The
// step may be over by then on a busy machine, so the log says what the kill has left.
func (s *agedSeat) killAt(dir, pattern string, count int, over func() bool) {
	s.Helper()
	s.start()
	took := s.await("it has "+pattern, 100*time.Microsecond, func() bool { return len(s.files(dir, pattern)) >= count || over() })
	rig.Kill(s)
	var left []string
	for _, path := range slices.Concat(s.files("data", "ledger-*"), s.files("archive", "ledger-*")) {
		left = append(left, fmt.Sprintf("%.34s", strings.TrimPrefix(filepath.Base(path), "ledger-")))
	}
	s.Logf("operator %d was killed at %s after %v, with %v", s.number, pattern, took.Round(time.Millisecond), left)
}

// has returns a test for a file in one of the seat's directories.
func (s *agedSeat) has(dir, pattern string) func() bool {
	return func() bool { return len(s.files(dir, pattern)) > 0 }
}

// joinPages makes the seat's ledger one file, as an earlier release has stored it.
func (s *agedSeat) joinPages() {
	var all []byte
	for _, path := range s.files("data", "ledger-pages*") {
		all = append(all, clitest.Must(os.ReadFile(path))...)
		clitest.Must(0, os.Remove(path))
	}
	path := filepath.Join(s.path("data"), "ledger-checkpoint")
	_, rest, _ := bytes.Cut(clitest.Must(os.ReadFile(path)), []byte("\n"))
	clitest.Must(0, os.WriteFile(path, append(disk.Format{Kind: "ledger-checkpoint", Version: 2}.Line(), rest...), 0o600))
	clitest.Must(0, os.WriteFile(filepath.Join(s.path("data"), "ledger-pages"), all, 0o600))
}

// audit runs "ark audit" on the directory of a stopped operator, and returns its exit code and its output.
func (s *agedSeat) audit(flags ...string) (int, string) {
	cmd := s.ark(append([]string{"audit", s.path("data")}, flags...)...)
	cmd.Env = append(cmd.Env, "HOME="+s.TempDir()) // Another operator's ledger may have been further on.
	out, _ := cmd.CombinedOutput()
	return cmd.ProcessState.ExitCode(), string(out)
}

func (s *agedSeat) wantAudit(code int, words string, flags ...string) {
	s.Helper()
	if got, out := s.audit(flags...); got != code || !strings.Contains(out, words) {
		s.Errorf("the audit of operator %d exits with %d: %s", s.number, got, out)
	}
}

// wantSound is an audit of a stopped operator's directories, but for the signatures.
func (s *agedSeat) wantSound() {
	v := cert.NewOperatorVerifier(s.genesis)
	dir := clitest.Must(ledger.WithArchive(disk.ReadOnly(s.path("data")), disk.ReadOnly(s.path("archive"))))
	if err := ledger.Replay(dir, v, clitest.Must(ledger.Stored(dir, v)), func(_, _ []*record.Record) error { return nil }); err != nil {
		s.Errorf("operator %d: %v", s.number, err)
	}
}

func (s *agedSeat) awaitHistory() {
	s.await("it has its history", 50*time.Millisecond, func() bool { return s.metric("history_missing_bytes") == 0 })
}

// The ledger has three full segments, and ten versions for each name.
func TestAKillInAnyWorkOnTheHistoryLosesNothing(t *testing.T) {
	t.Parallel()
	const names, plenty = 5200, 48 << 20
	r := newAgedRegistry(t, t.TempDir(), 4, age{names: names, versions: 10 * names, dataBytes: 600, pageEach: true})
	converted, maker, mover, newcomer := r.seats[0], r.seats[1], r.seats[2], r.seats[3]
	withArchive := func(s *agedSeat, catchUpBytes float64) {
		clitest.Must(0, os.MkdirAll(s.path("archive"), 0o700))
		s.configure(catchUpBytes, fmt.Sprintf("archive = %q", s.path("archive")))
	}
	for _, s := range r.seats {
		s.configure(plenty, "")
		s.prepare(func(from, to string) error { return os.WriteFile(to, clitest.Must(os.ReadFile(from)), 0o600) })
	}
	withArchive(mover, plenty)
	converted.joinPages()
	for tables := 1; tables <= 3; tables++ {
		converted.killAt("data", "ledger-table-*", tables, func() bool { return false })
	}
	maker.killAt("data", "ledger-base-*-pages", 1, func() bool { return false })
	maker.killAt("data", "ledger-base-*-head*", 1, func() bool { return false })
	mover.killAt("archive", "ledger-history*", 1, mover.has("archive", "ledger-pages"))
	mover.killAt("archive", "ledger-pages", 1, func() bool { return false })
	for _, s := range r.seats {
		s.start()
	}
	for _, s := range r.seats {
		s.awaitVotes()
		s.await("it has a base", 50*time.Millisecond, s.has("data", "ledger-base-*-head"))
	}
	stop := r.keepWriting(4, names)

	// The newcomer copies its history too slowly ever to finish, until it has shown that it votes without.
	newcomer.wipe()
	newcomer.configure(1000, "")
	hasFloor := newcomer.has("data", "ledger-floor-*")
	newcomer.killAt("data", "ledger-base-*-pages", 1, hasFloor)
	newcomer.killAt("data", "ledger-base-*-head*", 1, hasFloor)
	newcomer.killAt("data", "ledger-floor-*", 1, hasFloor)
	newcomer.start()
	newcomer.awaitVotes()
	newcomer.await("it is proven", 50*time.Millisecond, func() bool { return newcomer.metric("unproven") == 0 })
	rig.Stop(maker)
	c := r.client()
	clitest.Must(c.Claim(t.Context(), "needs-the-newcomer.ark", record.Sole(agedOwner.Public()), nil, agedOwner))
	if newcomer.metric("history_missing_bytes") <= 0 {
		t.Error("the newcomer has fetched its history before it voted")
	}
	maker.start()
	maker.awaitVotes()
	rig.Stop(newcomer)
	newcomer.wantAudit(6, "has yet to copy its history")
	newcomer.configure(plenty, "")
	newcomer.killAt("data", "ledger-history*", 1, func() bool { return !hasFloor() })
	newcomer.killAt("data", "ledger-floor-16384", 1, func() bool { return !hasFloor() })
	newcomer.start()
	newcomer.awaitVotes()
	newcomer.awaitHistory()

	// Its archive is all that this operator keeps, and it fetches only the segment that the archive lacks.
	mover.await("it has archived", 50*time.Millisecond, func() bool { return len(mover.files("archive", "ledger-pages*")) >= 2 })
	mover.wipe()
	seed := clitest.Must(os.Stat(filepath.Join(mover.path("archive"), "ledger-pages")))
	mover.start()
	mover.awaitVotes()
	mover.awaitHistory()
	if !os.SameFile(seed, clitest.Must(os.Stat(filepath.Join(mover.path("archive"), "ledger-pages")))) {
		t.Error("the seed was fetched again")
	}

	saved := stop()
	for name, want := range saved {
		if got := clitest.Must(c.Lookup(t.Context(), name)).Record; got.Version < want.Version {
			t.Errorf("%s was saved in version %d, and is in %d", name, want.Version, got.Version)
		}
	}
	if t.Log(len(saved), "names were updated"); len(saved) == 0 {
		t.Fail()
	}
	rig.Stop(r.seats...)
	mover.wantAudit(2, "--archive")
	mover.wantAudit(8, "not signed by the owner", "--archive", mover.path("archive")) // Those pages are in the archive.
	for _, s := range r.seats {
		s.wantSound()
		if aside := slices.Concat(s.files("data", "damaged-*ledger*"), s.files("archive", "damaged-*")); len(aside) > 0 {
			t.Errorf("a kill has passed for damage: %v", aside)
		}
	}
}
