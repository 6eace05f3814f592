package ledger

import (
	"encoding/binary"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ark-registry/ark/internal/store/disk"
)

var benchPages = flag.Int("pages", 100_000, "pages in BenchmarkStart's log, each of which takes 4 KiB of disk")

// BenchmarkStart opens a log that is not in the system's cache, as after a boot. Its pages have the size that 2,000
// writes a second give them, but only their headers are stored. TMPDIR must be on a disk.
func BenchmarkStart(b *testing.B) {
	const pageSize = 140_000
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	path, pages := b.TempDir(), uint64(*benchPages)
	file, err := os.Create(filepath.Join(path, logFile))
	must(err)
	defer file.Close()
	_, err = file.Write(logLine)
	for i := uint64(0); i < pages && err == nil; i++ {
		header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, pageSize), i)
		_, err = file.WriteAt(header, position(int64(i)*pageSize, i)-headerSize)
	}
	must(err)
	must(file.Truncate(position(int64(pages)*pageSize, pages-1)))
	dir, err := disk.OpenDir(path)
	must(err)
	defer dir.Close()
	must(file.Sync())

	for _, c := range []struct {
		name   string
		keeper *keeper
	}{
		{"every header", nil},
		{"first start", &keeper{log: slog.Default()}},
		{"later start", &keeper{log: slog.Default(), skip: math.MaxUint64}},
	} {
		var g *log
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				must(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
				b.StartTimer()
				g, err = openLog(dir, c.keeper)
				must(err)
				must(g.close())
			}
		})
		g, err = openLog(dir, c.keeper)
		must(err)
		b.Run(c.name+", then a record's page", func(b *testing.B) {
			for b.Loop() {
				g.pageAt(rand.Int64N(int64(pages) * pageSize))
			}
		})
		must(g.close())
	}
}
