// Pebble measures what the ledger would cost if it were kept in Pebble: CPU for each write and read, and disk for each
// name. It stores the records alone, under their names' hashes, and computes no tree, so the figures are a floor.
// BenchmarkLedger, in internal/store/ledger, is the other side. journal/storage.md has both results.
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"math"
	mathrand "math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/ark-registry/ark/record"
)

const batch = 20_000

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func cpu() time.Duration {
	var u syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func name(i int) string { return fmt.Sprintf("name-%d.ark", i) }

// claim has the size of a workload's record, and its key, data and signature are random.
func claim(i int) *record.Record {
	var key record.PublicKey
	var share record.Share
	data := make([]byte, 130)
	rand.Read(key[:])
	rand.Read(share.Signature[:])
	rand.Read(data)
	r, err := record.Content{Name: name(i), Version: 1, Owner: record.Sole(key), Data: data}.With([]record.Share{share})
	must(err)
	return r
}

// write stores the records as checkpoints would, and waits for the compactions that this causes.
func write(db *pebble.DB, records []*record.Record) {
	for ; len(records) > 0; records = records[min(batch, len(records)):] {
		b := db.NewBatch()
		for _, r := range records[:min(batch, len(records))] {
			key := r.Slot().Name
			must(b.Set(key[:], r.Bytes(), nil))
		}
		must(b.Commit(pebble.Sync))
		must(b.Close())
	}
	must(db.Flush())
	for db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(100 * time.Millisecond)
	}
}

// read returns the CPU time to fetch and parse one record.
func read(db *pebble.DB, rank func() int) time.Duration {
	keys := make([]record.NameHash, 300_000)
	for i := range keys {
		keys[i] = record.HashName(name(rank()))
	}
	before := cpu()
	for i := range keys {
		value, closer, err := db.Get(keys[i][:])
		if err == pebble.ErrNotFound {
			continue
		}
		must(err)
		_, err = record.Parse(append([]byte(nil), value...))
		must(err)
		must(closer.Close())
	}
	return (cpu() - before) / time.Duration(len(keys))
}

func main() {
	var names int
	flag.IntVar(&names, "names", 2_000_000, "names to store")
	flag.Parse()
	dir, err := os.MkdirTemp("", "pebble-")
	must(err)
	defer os.RemoveAll(dir)
	// The cache gets the memory that the ledger's tree takes.
	options := &pebble.Options{CacheSize: int64(100*names) + 128<<20, MemTableSize: 64 << 20, FormatMajorVersion: pebble.FormatNewest}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(dir, options)
	must(err)
	defer db.Close()

	records := make([]*record.Record, names)
	for i := range records {
		records[i] = claim(i)
	}
	before := cpu()
	write(db, records)
	fmt.Println("CPU a write:", (cpu()-before)/time.Duration(names))
	m := db.Metrics()
	total := m.Total()
	fmt.Printf("bytes a name in tables: %d; write amplification: %.1f\n", total.TablesSize/int64(names), total.WriteAmp())

	fmt.Println("CPU a uniform read:", read(db, func() int { return mathrand.IntN(names) }))
	fmt.Println("CPU a popular read:", read(db, func() int {
		if mathrand.IntN(5) == 0 {
			return 2*names + mathrand.IntN(names)
		}
		return int(math.Pow(1+mathrand.Float64()*(math.Pow(float64(names), 0.1)-1), 10)) - 1
	}))
}
