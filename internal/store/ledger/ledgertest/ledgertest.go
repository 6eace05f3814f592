// Package ledgertest makes ledgers for tests, standing in for the operators that would certify them.
package ledgertest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const seats = 4

// Owner owns every name that a Registry makes.
var Owner = record.KeyFromSeed([32]byte{9})

// A Registry holds the keys of four operators.
type Registry struct {
	*cert.Verifier
	Keys, OfflineKeys []record.PrivateKey

	t testing.TB
}

// New returns a registry with so many shards.
func New(t testing.TB, shards int) *Registry {
	g := &Registry{t: t}
	var operators []roster.Operator
	for seat := range byte(seats) {
		key, offline := record.KeyFromSeed([32]byte{1, seat}), record.KeyFromSeed([32]byte{2, seat})
		g.Keys, g.OfflineKeys = append(g.Keys, key), append(g.OfflineKeys, offline)
		operators = append(operators, roster.Operator{Key: key.Public(), SealingKey: roster.SealingKeyOf(key), OfflineKey: offline.Public(), Addrs: make([]string, shards)})
	}
	first, err := roster.New(t.Name(), operators)
	g.Must(err)
	g.Verifier = cert.NewOperatorVerifier(&roster.Genesis{Roster: first})
	return g
}

// Must ends the test if there is an error.
func (g *Registry) Must(err error) {
	if err != nil {
		g.t.Helper()
		g.t.Fatal(err)
	}
}

// Open opens shard 0 in fs, until the test ends.
func (g *Registry) Open(fs disk.FS) *ledger.Ledger {
	g.t.Helper()
	l, err := ledger.Open(fs, g.Verifier, 0)
	g.Must(err)
	g.t.Cleanup(func() { l.Close() })
	return l
}

// Name returns the ith name.
func Name(i int) string { return fmt.Sprintf("name-%d.ark", i) }

func claim(i, dataBytes int) record.Content {
	return record.Content{Name: Name(i), Version: 1, Owner: record.Sole(Owner.Public()), Data: bytes.Repeat([]byte{byte(i)}, dataBytes)}
}

// Claims returns signed claims of the names from first to end.
func (g *Registry) Claims(first, end, dataBytes int) (records []*record.Record) {
	for i := first; i < end; i++ {
		r, err := claim(i, dataBytes).Sign(g.ID(), nil, Owner)
		g.Must(err)
		records = append(records, r)
	}
	return records
}

// Unsigned is like Claims, and much quicker: the signatures are zero.
func (g *Registry) Unsigned(first, end, dataBytes int) (records []*record.Record) {
	for i := first; i < end; i++ {
		r, err := claim(i, dataBytes).With([]record.OwnerSignature{{}})
		g.Must(err)
		records = append(records, r)
	}
	return records
}

// Next returns the version after prev.
func (g *Registry) Next(prev *record.Record) *record.Record {
	r, err := prev.Next().Sign(g.ID(), prev, Owner)
	g.Must(err)
	return r
}

// Import imports so many unsigned names into fs, with 130 bytes of data each, and puts them in the genesis file.
func (g *Registry) Import(fs disk.FS, names int) {
	im := ledger.NewImport(fs, 0)
	for i := 0; i < names; i += 1000 {
		g.Must(im.Add(g.Unsigned(i, min(i+1000, names), 130)...))
	}
	k, err := im.Finish()
	g.Must(err)
	g.startFrom(k.Digest())
}

// DigestFile is where a benchmark leaves the digest of its import, for other processes.
const DigestFile = "digest"

// Adopt puts the import that a benchmark has left in fs in the genesis file.
func (g *Registry) Adopt(fs disk.FS) {
	var digest record.Digest
	text, err := disk.ReadFile(fs, DigestFile)
	g.Must(errors.Join(err, digest.UnmarshalText(text)))
	g.startFrom(digest)
}

func (g *Registry) startFrom(imported record.Digest) {
	g.Verifier = cert.NewOperatorVerifier(&roster.Genesis{Roster: g.Genesis().Roster, Imported: []record.Digest{imported}})
}

// Certify returns a certificate for k.
func (g *Registry) Certify(k *cert.Checkpoint) *cert.Quorum {
	q := &cert.Quorum{Entry: k.Entry()}
	for seat, key := range g.Keys[:g.Size().Quorum()] {
		header := cert.Header{Shard: k.Shard, Roster: 1, Seat: seat, Number: k.Number}
		q.Members = append(q.Members, cert.NewBatch(g.ID(), key, header, []cert.Entry{q.Entry}).Signed(0).Member)
	}
	return q
}

// Sorted returns records in the order that a checkpoint lists them.
func Sorted(records []*record.Record) []*record.Record {
	return slices.SortedFunc(slices.Values(records), func(a, b *record.Record) int { return a.Slot().Compare(b.Slot()) })
}

// TryCommit adds a checkpoint that lists records.
func (g *Registry) TryCommit(l *ledger.Ledger, records ...*record.Record) error {
	u, err := l.Prepare(Sorted(records))
	if err != nil {
		return err
	}
	return l.Commit(u, g.Certify(&u.Checkpoint))
}

// Commit is TryCommit that must succeed. It returns the checkpoint.
func (g *Registry) Commit(l *ledger.Ledger, records ...*record.Record) *cert.CertifiedCheckpoint {
	g.t.Helper()
	g.Must(g.TryCommit(l, records...))
	return l.Checkpoint()
}

// Copy brings one ledger to target with the pages of another.
func Copy(to, from *ledger.Ledger, target *cert.CertifiedCheckpoint) error {
	for {
		if err := to.Advance(target); !errors.Is(err, ledger.ErrIncomplete) {
			return err
		}
		request := &wire.GetPages{First: to.Held(), Count: wire.MaxPages, Size: target.Pages}
		pages, err := ledger.Verify(&target.Checkpoint, request.First, from.Pages(request))
		if err == nil {
			err = to.Extend(pages)
		}
		if err != nil {
			return err
		}
	}
}
