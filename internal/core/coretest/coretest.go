// Package coretest gives a test one part of the core with no cluster around it: a registry whose keys are all known, and a
// world whose clock and background work move only when the test says so.
package coretest

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Seats is the size of the registry.
const Seats = 13

// A Rig is one operator's world, and the keys of all.
type Rig struct {
	*world.Session
	Signer      *signer.Signer
	Keys        []record.PrivateKey
	OfflineKeys []record.PrivateKey
	Owner       record.PrivateKey
	Sent        []Sent

	t       testing.TB
	clock   time.Duration
	work    []func() func()
	batches uint64
}

// Sent is a message that the operator has sent.
type Sent struct {
	To      roster.Set
	Message wire.Message
}

// New returns a Rig for the operator in a seat, with all its peers taking part.
func New(t testing.TB, seat int) *Rig {
	r := &Rig{t: t, clock: time.Second, Owner: record.KeyFromSeed([32]byte{1})}
	var operators []roster.Operator
	for i := range byte(Seats) {
		key, offline := record.KeyFromSeed([32]byte{2, i}), record.KeyFromSeed([32]byte{3, i})
		r.OfflineKeys = append(r.OfflineKeys, offline)
		r.Keys, operators = append(r.Keys, key), append(operators, roster.Operator{
			Key: key.Public(), SealingKey: roster.SealingKeyOf(key), OfflineKey: offline.Public(), Addrs: []string{"host:1"},
		})
	}
	first, err := roster.New("test", operators)
	r.check(err)
	verifier, fs := cert.NewOperatorVerifier(&roster.Genesis{Roster: first}), faultfs.NewMemory()
	book, err := ledger.Open(fs, verifier, 0)
	r.check(err)
	w := &world.World{
		Limits: limits.Default(), Self: seat, Size: Seats, Verifier: verifier, Ledger: book,
		Log: slog.New(slog.DiscardHandler), Dice: rand.New(rand.NewPCG(1, 2)),
	}
	w.Attach(env{r})
	r.Session = &world.Session{World: w, Roster: first, Live: w.Size.All().Without(seat)}
	r.check(signer.Init(fs))
	r.Signer, _, err = signer.Open(w, r.Keys[seat], fs, 0)
	r.check(err)
	r.Signer.Enter(1, 0)
	r.Signer.Witness.Reset(0)
	return r
}

func (r *Rig) check(err error) {
	if r.t.Helper(); err != nil {
		r.t.Fatal(err)
	}
}

type env struct{ *Rig }

func (e env) Now() time.Duration                 { return e.clock }
func (e env) Send(to roster.Set, m wire.Message) { e.Sent = append(e.Sent, Sent{to, m}) }
func (e env) Go(work func() func())              { e.work = append(e.work, work) }
func (e env) FetchPages(*cert.Checkpoint, func(error)) {
	e.t.Fatal("a part on its own has no peers to fetch pages from")
}
func (e env) CatchUp(*cert.CertifiedCheckpoint, func(error)) {
	e.t.Fatal("a part on its own has no peers to catch up from")
}

// Pass moves the clock on.
func (r *Rig) Pass(d time.Duration) {
	r.clock += d
	r.Begin()
}

// Work does all that is waiting to be done in the background.
func (r *Rig) Work() {
	for len(r.work) > 0 {
		r.WorkOnce()
	}
	r.check(r.Err())
}

// WorkOnce is Work, but leaves whatever the results start.
func (r *Rig) WorkOnce() {
	for _, work := range world.Take(&r.work) {
		work()()
	}
}

// StartWork does the oldest piece of background work, and returns a function that runs the turn which takes its result.
func (r *Rig) StartWork() (finish func()) {
	work := r.work[0]
	r.work = r.work[1:]
	return work()
}

// Flush makes durable what the operator has said, and returns the frame.
func (r *Rig) Flush() (written *signer.Frame) {
	r.Signer.Write(nil, nil, func(f *signer.Frame) { written = f })
	r.Work()
	return written
}

// Said makes durable what the operator has said, and returns the entries.
func (r *Rig) Said() []cert.Entry {
	if f := r.Flush(); f.Batch != nil {
		return f.Batch.Entries
	}
	return nil
}

// Vote returns an entry as a seat has signed it.
func (r *Rig) Vote(seat int, e cert.Entry) ballot.Vote {
	return ballot.Vote{Batch: r.Batch(seat, []cert.Entry{e})}
}

// Batch signs a seat's next.
func (r *Rig) Batch(seat int, entries []cert.Entry, fastPath ...wire.Endorsement) *wire.Batch {
	r.batches++
	header := cert.Header{Roster: 1, Epoch: r.Epoch, Seat: seat, Number: r.batches}
	return wire.NewBatch(r.Verifier.ID(), r.Keys[seat], header, entries, fastPath...)
}

// Quorum returns an entry as the last nine seats have signed it.
func (r *Rig) Quorum(e cert.Entry) *cert.Quorum {
	var box ballot.Box
	for seat := Seats - 1; box.Quorum == nil; seat-- {
		box.Add(r.Vote(seat, e), r.Size)
	}
	return box.Quorum
}

// Report signs a report for a seat.
func (r *Rig) Report(seat int, report wire.Report) *wire.Report {
	report.Member = r.Vote(seat, report.Entry()).Signed().Member
	return &report
}

// Claim returns the first version of a name.
func (r *Rig) Claim(label string) *record.Record {
	claim, err := record.Content{Name: label + record.Suffix, Version: 1, Owner: record.Sole(r.Owner.Public())}.Sign(r.Verifier.ID(), nil, r.Owner)
	r.check(err)
	return claim
}

// Update returns a version that follows a record. Those with different data are rivals.
func (r *Rig) Update(prev *record.Record, data any) *record.Record {
	next := prev.Next()
	next.Data = fmt.Append(nil, data)
	update, err := next.Sign(r.Verifier.ID(), prev, r.Owner)
	r.check(err)
	return update
}

// Release returns the version that gives a name up.
func (r *Rig) Release(prev *record.Record) *record.Record {
	next := prev.Next()
	next.Owner, next.Data = record.Owner{}, nil
	release, err := next.Sign(r.Verifier.ID(), prev, r.Owner)
	r.check(err)
	return release
}
