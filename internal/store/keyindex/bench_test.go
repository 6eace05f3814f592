package keyindex

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"testing"

	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// claimByItsOwnKey returns the worst claim for the index: its key and its name of 16 bytes are both random.
func claimByItsOwnKey(i int) *record.Record {
	key := sha256.Sum256(fmt.Append(nil, i))
	name := sha256.Sum256(key[:])
	return must(record.Content{Name: fmt.Sprintf("%x.ark", name[:6]), Version: 1, Owner: record.Sole(key)}.With([]record.OwnerSignature{{}}))
}

func reportSize(b *testing.B, dir string) {
	var bytes int64
	for _, name := range must(fs.Glob(os.DirFS(dir), "*")) {
		bytes += must(fs.Stat(os.DirFS(dir), name)).Size()
	}
	b.ReportMetric(float64(bytes)/float64(b.N), "bytes/name")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "names/s")
}

// BenchmarkBuild builds the index of a ledger on disk. Give the number of names as in -benchtime 1000000x.
func BenchmarkBuild(b *testing.B) {
	g, dir, files := ledgertest.New(b, 1), b.TempDir(), must(disk.OpenDir(b.TempDir()))
	defer files.Close()
	l := g.Open(files)
	for i := 0; i < b.N; {
		var records []*record.Record
		for ; i < b.N && len(records) < 20_000; i++ {
			records = append(records, claimByItsOwnKey(i))
		}
		g.Commit(l, records...)
	}
	b.ResetTimer()
	x, stop := run(b, dir, l)
	list(b, x, alice, false)
	stop()
	b.StopTimer()
	reportSize(b, dir)
}

// BenchmarkStore leaves the ledger out, so that it can be run with tens of millions of names. Its time includes making the records.
func BenchmarkStore(b *testing.B) {
	dir := b.TempDir()
	s := must(openStore(b.Context(), dir))
	for i := 0; i < b.N; {
		page := s.newBatch()
		for end := min(b.N, i+1000); i < end; i++ {
			page.add(claimByItsOwnKey(i), nil)
		}
		if err := s.commit(page, ledger.Mark{Pages: uint64(i)}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(s.db.Metrics().ReadAmp()), "tables/read")
	s.close()
	b.StopTimer()
	reportSize(b, dir)
}
