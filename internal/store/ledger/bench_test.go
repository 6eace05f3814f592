package ledger_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/headroom"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

var benchNames = flag.Int("names", 2_000_000, "names in the benchmark's ledger")

func usage() (cpu time.Duration, peakKiB int64) {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Maxrss
}

// measure reports the process's CPU time for each name, with the collector's and the kernel's.
func measure(b *testing.B, names int, setup, do func()) {
	var cpu time.Duration
	for b.Loop() {
		if setup != nil {
			b.StopTimer()
			setup()
			b.StartTimer()
		}
		before, _ := usage()
		do()
		after, _ := usage()
		cpu += after - before
	}
	b.ReportMetric(float64(cpu)/float64(b.N*names), "cpu-ns/name")
}

// BenchmarkLedger runs on a real directory, with 130 bytes of data a name.
func BenchmarkLedger(b *testing.B) {
	headroom.Tune()
	g, names := ledgertest.New(b, 1), *benchNames
	dir, err := disk.OpenDir(b.TempDir())
	g.Must(err)
	g.Import(dir, names)
	var l *ledger.Ledger
	b.Run("Open", func(b *testing.B) {
		measure(b, names, func() { l = nil; runtime.GC() }, func() { l, err = ledger.OpenToServe(dir, g.Verifier, 0, nil) })
		g.Must(err)
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		b.ReportMetric(float64(stats.HeapAlloc)/float64(names), "live-B/name")
	})

	asked := make([]record.NameHash, 1000)
	ask := func(rank func() int) func() {
		return func() {
			for i := range asked {
				asked[i] = record.HashName(ledgertest.Name(rank()))
			}
		}
	}
	uniform := func() int { return rand.IntN(names) }
	// As in the workloads: Zipf's law with exponent 0.9, and a fifth absent.
	popular := func() int {
		if rand.IntN(5) == 0 {
			return 2*names + rand.IntN(names)
		}
		return int(math.Pow(1+rand.Float64()*(math.Pow(float64(names), 0.1)-1), 10)) - 1
	}
	proveAll := func() { _, _, err := l.Prove(asked); g.Must(err) }
	b.Run("Prove/uniform", func(b *testing.B) { measure(b, len(asked), ask(uniform), proveAll) })
	b.Run("Prove/popular", func(b *testing.B) { measure(b, len(asked), ask(popular), proveAll) })
	b.Run("Newest", func(b *testing.B) {
		measure(b, len(asked), ask(uniform), func() {
			for _, name := range asked {
				l.Newest(name)
			}
		})
	})

	const batch = 20_000
	var records []*record.Record
	var u *ledger.Update
	next := 3 * names
	claim := func() { records, next = ledgertest.Sorted(g.Unsigned(next, next+batch, 130)), next+batch }
	prepare := func() { u, err = l.Prepare(records); g.Must(err) }
	b.Run("Prepare", func(b *testing.B) { measure(b, batch, claim, prepare) })
	b.Run("Commit", func(b *testing.B) {
		measure(b, batch, func() { claim(); prepare() }, func() { g.Must(l.Commit(u, nil)) })
		_, peak := usage()
		b.ReportMetric(float64(peak>>10), "peak-rss-MiB")
	})

	// Each version of one name is on a page of its own, so a history crosses as many pages as it has versions.
	const versions = 256
	newest := g.Claims(names, names+1, 130)[0]
	for g.Commit(l, newest); newest.Version < versions; g.Commit(l, newest) {
		newest = g.Next(newest)
	}
	b.Run("History", func(b *testing.B) {
		measure(b, versions, nil, func() { _, err := l.History(newest.Slot(), versions); g.Must(err) })
	})
}
