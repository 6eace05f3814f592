package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/headroom"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// These benchmarks are for sizes at which an import takes minutes, and need Linux. Run each in a process of its own, beginning with one of the first two:
//
//	go test ./internal/store/ledger -run - -benchtime 1x -bench SizeImport -names 40000000 -dir DIR
var (
	sizeDir     = flag.String("dir", "", "the directory that the benchmarks of size share")
	sizeData    = flag.Int("data", 130, "bytes of data in each of their records")
	sizeHeld    = flag.Float64("held", 0, "the share of the names that BenchmarkSizeRebuild keeps in memory at first, to fill the directory sooner")
	sizeSeconds = flag.Int("seconds", 60, "how long BenchmarkSizeRush lasts")
)

// sized gives all these benchmarks one name, and so one registry.
type sized struct{ *testing.B }

func (sized) Name() string { return "size" }

func sizedDir(b *testing.B) (*ledgertest.Registry, *disk.Dir) {
	if *sizeDir == "" {
		b.Skip("it needs -dir")
	}
	headroom.Tune()
	return ledgertest.New(sized{b}, 1), sure(disk.OpenDir(*sizeDir))
}

// own returns a figure from one of this process's files in /proc.
func own(file, field string) float64 {
	found := regexp.MustCompile(`(?m)^` + field + `:\s+(\d+)`).FindSubmatch(sure(os.ReadFile("/proc/self/" + file)))
	return sure(strconv.ParseFloat(string(found[1]), 64))
}

func manyClaims(g *ledgertest.Registry, first, count int) []*record.Record {
	chunks := make([][]*record.Record, count/1000)
	parallel.For(len(chunks), true, func(i int) { chunks[i] = g.Unsigned(first+1000*i, first+1000*(i+1), *sizeData) })
	return slices.Concat(chunks...)
}

func BenchmarkSizeImport(b *testing.B) {
	g, dir := sizedDir(b)
	im := ledger.NewImport(dir, 0)
	for first := 0; first < *benchNames; first += 100_000 {
		b.StopTimer()
		claims := manyClaims(g, first, 100_000)
		b.StartTimer()
		g.Must(im.Add(claims...))
	}
	noteImport(b, g, dir, sure(im.Finish()))
}

// BenchmarkSizeRebuild fills the directory too, but times only what a start does if there are no images.
func BenchmarkSizeRebuild(b *testing.B) {
	defer watchMemory(b)()
	g, dir := sizedDir(b)
	claims := make(chan []*record.Record)
	go func() {
		for first := 0; first < *benchNames; first += 100_000 {
			claims <- manyClaims(g, first, 100_000)
		}
		close(claims)
	}()
	noteImport(b, g, dir, sure(ledger.ImportPagesFirst(dir, claims, *sizeHeld, b.ResetTimer)))
}

func noteImport(b *testing.B, g *ledgertest.Registry, dir disk.FS, k cert.Checkpoint) {
	g.Must(disk.WriteFile(dir, ledgertest.DigestFile, sure(k.Digest().MarshalText())))
	b.ReportMetric(own("io", "wchar")/float64(k.Names), "written-B/name")
}

func startSized(b *testing.B) (*ledgertest.Registry, *ledger.Ledger) {
	g, dir := sizedDir(b)
	g.Adopt(dir)
	return g, sure(ledger.OpenToServe(dir, g.Verifier, 0, nil))
}

// watchMemory reports the most that the process held and the system could not have taken back, which leaves out mapped files.
func watchMemory(b *testing.B) (report func()) {
	done, peak := make(chan struct{}), 0.0
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for {
			peak = max(peak, own("status", "RssAnon"))
			select {
			case <-done:
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	})
	return func() { close(done); watcher.Wait(); b.ReportMetric(peak*1024/1e6, "peak-anon-MB") }
}

func BenchmarkSizeStart(b *testing.B) {
	defer watchMemory(b)()
	_, l := startSized(b)
	b.StopTimer()
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	b.ReportMetric(float64(stats.HeapAlloc)/1e6, "live-MB")
	names := make([]record.NameHash, 400_000)
	each := func(unit string, first int, use func([]record.NameHash)) {
		for i := range names {
			names[i] = record.HashName(ledgertest.Name(first + rand.IntN(*benchNames)))
		}
		began := time.Now()
		for some := range slices.Chunk(names, 100) {
			use(some)
		}
		b.ReportMetric(float64(time.Since(began))/float64(len(names)), unit)
	}
	newest := func(version uint64) func([]record.NameHash) {
		return func(names []record.NameHash) {
			if slices.ContainsFunc(names, func(name record.NameHash) bool { return l.Newest(name).Slot.Version != version }) {
				b.Fatal("a wrong leaf")
			}
		}
	}
	each("ns/first-taken", 0, newest(1))
	began := time.Now()
	tend(l) // The first run also writes the outlines.
	b.ReportMetric(time.Since(began).Seconds(), "s/tending")
	each("ns/taken", 0, newest(1))
	each("ns/free", -*benchNames, newest(0))
	each("ns/proof", 0, func(names []record.NameHash) {
		k, items, err := l.Prove(names)
		if sure(sure(items, err)[0].Path.Check(k.Root, names[0])).Digest != items[0].Record.Digest() {
			b.Fatal("a wrong proof")
		}
	})
}

// BenchmarkSizeRush adds a checkpoint of 80,000 names each second, and times a lookup each millisecond meanwhile.
func BenchmarkSizeRush(b *testing.B) {
	const rate = 80_000
	defer watchMemory(b)()
	g, l := startSized(b)
	var others sync.WaitGroup
	var checkpoints, lookups []time.Duration
	done, written := make(chan struct{}), own("io", "wchar")
	repeat := func(do func()) {
		others.Go(func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(time.Millisecond):
					do()
				}
			}
		})
	}
	repeat(func() { l.Tend() })
	repeat(func() { l.Confirm() })
	repeat(func() {
		name, began := record.HashName(ledgertest.Name(rand.IntN(*benchNames))), time.Now()
		if l.Newest(name).Slot.Version != 1 {
			b.Error("a wrong leaf")
		}
		lookups = append(lookups, time.Since(began))
	})
	for second := time.Tick(time.Second); len(checkpoints) < *sizeSeconds; <-second {
		claims := ledgertest.Sorted(manyClaims(g, int(l.Checkpoint().Names), rate))
		began := time.Now()
		g.Must(l.Commit(sure(l.Prepare(claims)), nil))
		checkpoints = append(checkpoints, time.Since(began))
	}
	close(done)
	others.Wait()
	b.Log("checkpoints took", checkpoints)
	b.ReportMetric((own("io", "wchar")-written)/float64(rate**sizeSeconds), "written-B/name")
	for what, times := range map[string][]time.Duration{"checkpoint": checkpoints, "lookup": lookups} {
		slices.Sort(times)
		for _, percentile := range []int{50, 99, 100} {
			b.ReportMetric(times[(len(times)-1)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", what, percentile))
		}
	}
}
