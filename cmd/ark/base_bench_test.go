//go:build linux

package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/lab/rig"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

var (
	agedNames    = flag.Int("names", 200_000, "for BenchmarkReturn")
	agedVersions = flag.Float64("versions", 10, "how many each of those names has, on average")
	agedSeats    = flag.Int("seats", 4, "how many operators it runs")
	agedImport   = flag.String("import", "", "a directory in which it keeps the import for later runs of the same size")
	agedRounds   = flag.Int("rounds", 3, "how often it restarts an operator, and how often it wipes that")
	agedLink     = flag.Float64("link", 125e6, "the bytes a second that all of them together serve to the one that returns")
)

// BenchmarkReturn restarts one real operator and wipes it, while the others take updates. The
// operators share the import's files, so the disk needs room for one ledger and the returning operator's download.
//
//	go test ./cmd/ark -run - -bench Return -benchtime 1x -timeout 1h -v -names 4000000 -versions 10
func BenchmarkReturn(b *testing.B) {
	r := newAgedRegistry(b, cmp.Or(*agedImport, b.TempDir()), *agedSeats, age{names: *agedNames, versions: int(*agedVersions * float64(*agedNames)), dataBytes: 130})
	end := r.tendImport()
	if *agedRounds == 0 {
		return
	}
	for _, s := range r.seats {
		s.configure(*agedLink/float64(*agedSeats-1), "")
		s.prepare(os.Link)
		clitest.Must(0, os.WriteFile(filepath.Join(s.path("data"), fmt.Sprintf("ledger-pages-%019d", end)), nil, 0o600)) // Only this file grows.
		s.start()
	}
	for _, s := range r.seats {
		s.awaitVotes()
	}
	stop, s := r.keepWriting(16, *agedNames), r.seats[0]
	s.configure(1000, "") // The disk has no room for its copy of the history.
	for _, wiped := range slices.Repeat([]bool{false, true}, *agedRounds) {
		time.Sleep(5 * time.Second)
		if rig.Kill(s); wiped {
			s.wipe()
		}
		s.start()
		var peak float64
		watch := func(isOver func() bool) time.Duration {
			return s.await("it votes", 20*time.Millisecond, func() bool { peak = max(peak, s.anonymousBytes()); return isOver() })
		}
		took, until := watch(s.votes), time.Now().Add(5*time.Second)
		watch(func() bool { return time.Now().After(until) })
		b.Logf("wiped %v: it voted after %.2f s, held %.0f MB at most, and fetched %.0f MB", wiped, took.Seconds(), peak/1e6, s.metric("catch_up_bytes_total")/1e6)
	}
	b.Log(len(stop()), "names were updated")
}

// tendImport gives the import the tables, outlines and base of a running operator. It returns where the pages' files end.
func (r *agedRegistry) tendImport() (end int64) {
	dir := clitest.Must(disk.OpenDir(r.imported))
	defer dir.Close()
	l := clitest.Must(ledger.OpenToServe(dir, cert.NewOperatorVerifier(r.genesis), 0, nil))
	defer l.Close()
	for l.Tend() {
	}
	began := time.Now()
	clitest.Must(0, ledgertest.Repeat(l.BaseMaker(ledger.LeastWaste, ledgertest.NoPause).Make))
	bytes, _ := l.Size()
	r.Logf("the ledger has %d MB; to make its bases took %.1f s", bytes/1e6, time.Since(began).Seconds())
	for _, base := range l.Bases() {
		r.Logf("a base has %d MB of rows, and %d MB follow it", (base.End-base.Waste)/1e6, (bytes-base.End)/1e6)
	}
	for _, name := range clitest.Must(dir.List()) {
		if strings.HasPrefix(name, "ledger-pages") {
			end += clitest.Must(os.Stat(filepath.Join(dir.String(), name))).Size()
		}
	}
	return end
}

// anonymousBytes returns the operator's memory that the system could not take back.
func (s *agedSeat) anonymousBytes() float64 {
	status := clitest.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", s.Process().Pid())))
	return 1024 * clitest.Must(strconv.ParseFloat(string(regexp.MustCompile(`RssAnon:\s+(\d+)`).FindSubmatch(status)[1]), 64))
}
