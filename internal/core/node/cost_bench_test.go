//go:build linux

package node

import (
	"cmp"
	"crypto/rand"
	"encoding/gob"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/lab/misdeal"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/simd/curve"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

var (
	costNames  = flag.Int("names", 100_000, "how many names the ledger of BenchmarkCost begins with; a multiple of 100,000")
	costCurves = flag.Bool("vector-curves", false, "whether its operator has that switch on")
	costCache  = flag.String("cache", "", "a directory that keeps that ledger and the writes for later runs, since making them takes minutes")
)

// A kindOfWrite is what BenchmarkCost offers.
type kindOfWrite struct {
	name                       string
	count, rate                int
	data, keys, race           int
	forgedOneIn, hedgedOneIn   int
	newPoint, misdealt, update bool
}

func (k kindOfWrite) winners() int {
	switch {
	case k.misdealt:
		return 0
	case k.forgedOneIn > 0:
		return k.count - (k.count+k.forgedOneIn-1)/k.forgedOneIn
	}
	return (k.count + k.race - 1) / k.race
}

// BenchmarkCost reports the processor time that one operator spends on a write of each kind, with one core, and without sockets.
//
//	go test ./internal/core/node -run - -benchtime 1x -bench Cost -names 10000000 -cache DIR
func BenchmarkCost(b *testing.B) {
	cache := cmp.Or(*costCache, b.TempDir())
	for _, k := range []kindOfWrite{
		{name: "regular", count: 160_000, rate: 80_000, data: 120, keys: 1, race: 1},
		{name: "hedged", count: 160_000, rate: 80_000, data: 120, keys: 1, race: 1, hedgedOneIn: 4},
		{name: "newcomer", count: 160_000, rate: 80_000, data: 120, keys: 1, race: 1, newPoint: true},
		{name: "race", count: 160_000, rate: 80_000, data: 120, keys: 1, race: 300},
		{name: "spoiler", count: 160_000, rate: 80_000, data: 120, keys: 1, race: 1, newPoint: true, forgedOneIn: 7},
		{name: "misdealt", count: 40_000, rate: 20_000, data: 120, keys: 1, race: 1, misdealt: true},
		{name: "largest", count: 20_000, rate: 10_000, data: record.MaxData, keys: record.MaxKeys, race: 1, newPoint: true, forgedOneIn: 7},
		{name: "update", count: 60_000, rate: 20_000, data: 120, keys: 1, race: 1, update: true},
		{name: "update-spoiler", count: 60_000, rate: 20_000, data: 120, keys: 1, race: 1, update: true, forgedOneIn: 7},
	} {
		b.Run(k.name, func(b *testing.B) {
			for b.Loop() {
				c := echoChamberOf(b, rigAmongNames(b, cache), roster.Opening{})
				c.flaw.forged = k.forgedOneIn > 0 || k.misdealt
				envelopes, updates := c.load(k, cache)
				c.watch = processorTime
				before := c.node.world.Counters.Won
				c.measure(k.count, func() {
					defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
					clients := c.offer(k.rate, envelopes, updates)
					clients.hedge(k, envelopes)
					c.finish(clients)
				})
				b.ReportMetric((c.loop+c.beside).Seconds()*1e6/float64(k.count), "cpu-µs/write")
				if won := int(c.node.world.Counters.Won - before); won != k.winners() {
					b.Fatalf("%d writes have won, and %d should have", won, k.winners())
				}
			}
		})
	}
}

// hedge has some claimants, from many sources, also bring their envelopes to the operator, from 0.1 to 1.1 s after their first seats.
func (w *crowd) hedge(k kindOfWrite, envelopes []seal.Envelope) {
	sources := make([]claimant, 800)
	for i := 0; k.hedgedOneIn > 0 && i < len(envelopes); i += k.hedgedOneIn {
		c, client, late := w.c, &sources[i*7%len(sources)], time.Duration(100+i*37%1000)*time.Millisecond
		client.crowd, c.flaw.copied = w, true
		w.waiting++
		c.after(time.Duration(i)*time.Second/time.Duration(k.rate)+late, func() {
			var hashed []*seal.Hashed
			c.aside(func() { hashed = seal.Hash(envelopes[i]) })
			c.turn(func() { c.node.SubmitHashed(admission.Hedging{Client: client}, hashed, nil) })
		})
	}
}

func processorTime() time.Duration {
	var t unix.Timespec
	must(0, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t))
	return time.Duration(t.Nano())
}

// rigAmongNames returns a rig whose ledger is a copy of an import, which it makes unless the cache has it.
func rigAmongNames(b *testing.B, cache string) *coretest.Rig {
	original, rig := filepath.Join(cache, fmt.Sprint("names-", *costNames)), coretest.New(b, 0)
	if _, err := os.Stat(filepath.Join(original, ledgertest.DigestFile)); err != nil {
		fs := must(disk.OpenDir(original))
		im := ledger.NewImport(fs, 0)
		for first, some := 0, make([]*record.Record, 100_000); first < *costNames; first += len(some) {
			parallel.For(len(some), true, func(i int) { some[i] = importedRecord(first + i) })
			must(0, im.Add(some...))
		}
		k := must(im.Finish())
		must(0, disk.WriteFile(fs, ledgertest.DigestFile, must(k.Digest().MarshalText())))
		must(0, fs.Close())
	}
	dir := filepath.Join(b.TempDir(), "ledger")
	must(0, os.CopyFS(dir, os.DirFS(original)))
	unix.Sync() // or the operator's first sync would pay for the copy
	fs, imported := must(disk.OpenDir(dir)), make([]record.Digest, 1)
	must(0, imported[0].UnmarshalText(must(disk.ReadFile(fs, ledgertest.DigestFile))))
	rig.Verifier = cert.NewOperatorVerifier(&roster.Genesis{Roster: rig.Roster, Imported: imported})
	rig.Ledger = must(ledger.Open(fs, rig.Verifier, 0))
	if *costCurves {
		must(0, curve.SelfTest())
		rig.Curves = world.Curves{Check: curve.Check, Exchange: curve.Exchange}
	}
	b.Cleanup(func() { rig.Ledger.Close(); fs.Close() })
	return rig
}

var importedOwner = record.Sole(ledgertest.Owner.Public())

// importedRecord has a signature of zeros, which nobody checks again.
func importedRecord(i int) *record.Record {
	return must(record.Content{Name: ledgertest.Name(i), Version: 1, Owner: importedOwner}.With([]record.OwnerSignature{{}}))
}

// A madeWrite is an update, or a claim with the shares of the first seats.
type madeWrite struct {
	Envelope seal.Envelope
	Shares   []seal.Share
	Update   []byte
}

func (c *echoChamber) load(k kindOfWrite, cache string) (envelopes []seal.Envelope, updates []*record.Record) {
	c.openers, c.columns, c.wholes = map[int]*seal.Opener{}, map[uint64][]byte{}, map[seal.Share]seal.Envelope{}
	var writes []madeWrite
	path := filepath.Join(cache, fmt.Sprintf("%s-%d-%.8s.gob", k.name, k.count, c.rig.Verifier.ID()))
	if f, err := os.Open(path); err == nil {
		must(0, gob.NewDecoder(f).Decode(&writes))
		f.Close()
	} else {
		writes, f = c.makeWrites(k), must(os.Create(path))
		must(0, gob.NewEncoder(f).Encode(writes))
		must(0, f.Close())
	}
	for _, w := range writes {
		if k.update {
			updates = append(updates, must(record.Parse(w.Update)))
			continue
		}
		if envelopes, c.shares[w.Shares[0]] = append(envelopes, w.Envelope), w.Shares; k.misdealt {
			c.wholes[w.Shares[0]] = w.Envelope
		}
	}
	return envelopes, updates
}

func (c *echoChamber) makeWrites(k kindOfWrite) []madeWrite {
	id, seats := c.rig.Verifier.ID(), c.rig.Roster
	regular, cheat := seal.NewSealer(id, seats), misdeal.NewSealer(id, seats, rand.Reader)
	for seat := range seats.Size().OneHonest() {
		c.openerOf(seat)
	}
	writes := make([]madeWrite, k.count)
	parallel.For(k.count, true, func(i int) {
		owner, keys := record.Owner{Threshold: k.keys}, []record.PrivateKey(nil)
		for range k.keys {
			key := record.GenerateKey()
			owner.Keys, keys = append(owner.Keys, key.Public()), append(keys, key)
		}
		signedFor := id
		if k.forgedOneIn > 0 && i%k.forgedOneIn == 0 {
			signedFor[0]++
		}
		w, content := &writes[i], record.Content{Name: fmt.Sprint("name", i/k.race, record.Suffix), Version: 1, Owner: owner, Data: make([]byte, k.data)}
		rand.Read(content.Data)
		if k.update {
			prev := importedRecord(i * (*costNames / k.count))
			content.Name, content.Version, content.Prev = prev.Name, 2, prev.Digest()
			w.Update = must(content.Sign(signedFor, prev, ledgertest.Owner)).Bytes()
			return
		}
		switch claim := must(content.Sign(signedFor, nil, keys...)); {
		case k.misdealt:
			w.Envelope = cheat.Misdeal(claim)
		case k.newPoint:
			w.Envelope = seal.NewSealer(id, seats).Seal(claim)
		default:
			w.Envelope = regular.Seal(claim)
		}
		for seat := range len(c.openers) {
			share, _ := c.openers[seat].Share(w.Envelope)
			w.Shares = append(w.Shares, share)
		}
	})
	return writes
}
