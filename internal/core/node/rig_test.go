package node

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	thirteen = roster.Size(13)
	ms       = time.Millisecond
	// The rig's own node is in seat 0, and any liars are these.
	liars = roster.Set(0b1111 << 9)
)

var owner = record.KeyFromSeed([32]byte{9})

// A rig is one live Node. The test speaks for its 12 peers, which otherwise only send their pulses.
// Package sim is for what takes a whole registry.
type rig struct {
	*Node
	t     *testing.T
	keys  []record.PrivateKey
	clock time.Duration

	work   []func() func() // handed to Go
	sent   func(seat int, m wire.Message)
	pulses [thirteen]*wire.Pulse // nil for a silent peer
	last   [thirteen]cert.Header

	target   uint64 // of the last catch-up, which ends only when the test says
	caughtUp func(error)
}

func newRig(t *testing.T, openSlots int) *rig {
	r := &rig{t: t, clock: time.Second, sent: func(int, wire.Message) {}}
	var operators []roster.Operator
	for seat := range byte(thirteen) {
		key, offline := record.KeyFromSeed([32]byte{1, seat}), record.KeyFromSeed([32]byte{2, seat})
		operators = append(operators, roster.Operator{Key: key.Public(), OfflineKey: offline.Public(), Addrs: []string{""}})
		r.keys, r.pulses[seat] = append(r.keys, key), &wire.Pulse{Remembers: true, Live: true, Roster: 1}
		r.last[seat] = cert.Header{Roster: 1, Seat: int(seat), Incarnations: make([]uint64, thirteen)}
	}
	v, fs := cert.NewVerifier(&roster.Genesis{Roster: must(roster.New("test", operators))}), faultfs.NewMemory()
	if err := signer.Init(fs); err != nil {
		t.Fatal(err)
	}
	cfg := Config{Verifier: v, Key: r.keys[0], FS: fs, Ledger: must(ledger.Open(fs, v, 0)), OpenSlots: openSlots, Log: slog.New(slog.DiscardHandler)}
	r.Node = must(Open(cfg, r))
	if r.pass(3 * time.Second); r.members.State() != wire.Live {
		t.Fatalf("the node is %v", r.members.State())
	}
	return r
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (r *rig) Now() time.Duration            { return r.clock }
func (r *rig) Send(seat int, m wire.Message) { r.sent(seat, m) }
func (r *rig) Go(work func() func())         { r.work = append(r.work, work) }

func (r *rig) CatchUp(target *cert.CertifiedCheckpoint, then func(error)) {
	r.target, r.caughtUp = target.Number, then
}

// pass lets time go by, with the peers' pulses and the node's background work.
func (r *rig) pass(d time.Duration) {
	for end := r.clock + d; r.clock < end; {
		r.idle(20 * ms)
		for ; len(r.work) > 0; r.Tick() {
			work := r.work[0]
			r.work = r.work[1:]
			work()()
		}
	}
	if r.err != nil {
		r.t.Fatal(r.err)
	}
}

// idle is pass, but that no background work gets done.
func (r *rig) idle(d time.Duration) {
	for end := r.clock + d; r.clock < end; r.Tick() {
		r.clock += 20 * ms
		for seat, pulse := range r.pulses {
			if pulse != nil {
				r.Receive(seat, pulse)
			}
		}
	}
}

func (r *rig) hear(seat int, m wire.Message) { r.Receive(seat, must(r.Verify(seat, m))) }

// batch has each of some peers sign and send its next batch.
func (r *rig) batch(seats roster.Set, entries ...cert.Entry) {
	for seat := range seats.Without(0).Seats() {
		r.last[seat].Number++
		r.hear(seat, &wire.Batch{Batch: cert.NewBatch(r.cfg.Verifier.ID(), r.keys[seat], r.last[seat], entries)})
	}
}

// checkpoint returns a certified checkpoint whose pages do not exist.
func (r *rig) checkpoint(number uint64) *wire.Checkpoint {
	k := &cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Number: number}}
	q := &cert.Quorum{Entry: cert.Entry{Kind: cert.Endorsement, Round: 2, Slot: k.Slot(), Digest: k.Digest()}}
	for seat := 1; seat <= thirteen.Quorum(); seat++ {
		q.Members = append(q.Members, cert.NewBatch(r.cfg.Verifier.ID(), r.keys[seat], r.last[seat], []cert.Entry{q.Entry}).Signed(0).Member)
	}
	k.Certificate = q
	return &wire.Checkpoint{Certified: k}
}

func (r *rig) claim(i int) *record.Record {
	return must(claimOf(i).Sign(r.cfg.Verifier.ID(), nil, owner))
}

func claimOf(i int) record.Content {
	return record.Content{Name: fmt.Sprintf("name-%d.ark", i), Version: 1, Owner: record.Sole(owner.Public())}
}

// forge returns a record with a bad signature, a different one for each variant.
func forge(content record.Content, variant int) *record.Record {
	return must(content.With([]record.Share{{Signature: record.Signature{byte(variant), byte(variant >> 8)}}}))
}

func vote(r *record.Record) cert.Entry {
	return cert.Entry{Kind: cert.Vote, Slot: r.Slot(), Digest: r.Digest()}
}

// A caller is a Client that counts its refusals.
type caller struct {
	suspect bool
	refused [wire.BadRoster + 1]int
}

func (c *caller) Forged()       {}
func (c *caller) Suspect() bool { return c.suspect }

func (c *caller) Send(m wire.Message) {
	if refusal, ok := m.(*wire.Refusal); ok {
		c.refused[refusal.Reason]++
	}
}
